package prefetch

import "unsafe"

// LoadBytes starts loading the first cache lines of data. The CPU follows a longer sequential read by itself.
func LoadBytes(data []byte) {
	const maxBytes = 2 << 10
	if len(data) > 0 {
		loadLines(unsafe.Pointer(&data[0]), uintptr(min(len(data), maxBytes)))
	}
}
