//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func loadLine(address unsafe.Pointer)

// loadLines loads every cache line of the byteCount bytes at address. byteCount must be positive.
//
//go:noescape
func loadLines(address unsafe.Pointer, byteCount uintptr)
