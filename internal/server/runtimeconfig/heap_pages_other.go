//go:build !linux

package runtimeconfig

// useHugePages does nothing, because only Linux offers the operations.
func useHugePages([]byte) (populate func()) { return func() {} }
