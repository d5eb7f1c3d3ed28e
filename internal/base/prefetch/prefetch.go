package prefetch

import "unsafe"

// LoadLine starts loading the cache line at address. It never faults and is no data race.
func LoadLine[T any](address *T) { loadLine(unsafe.Pointer(address)) }
