//go:build !linux

package transport

func newPreciseTimer() (timer, error) { return newRuntimeTimer(), nil }
