//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func loadLine(unsafe.Pointer) {}

func loadLines(unsafe.Pointer, uintptr) {}
