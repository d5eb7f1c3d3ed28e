package workload

import (
	"os"
	"runtime"
	"sync/atomic"
)

// prepareMemory must precede the load.
func (r *run) prepareMemory() {
	r.acknowledged = make([]atomic.Uint64, r.config.AccountCount)
	clear(r.acknowledged) // This faults its pages in.
	if r.config.LimitProcessors {
		touchHeap()
	}
}

// touchHeap faults in the pages that the load allocates before its first garbage
// collection. On a virtual machine, those faults would otherwise delay transfers.
func touchHeap() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	const maxBytes = 256 << 20
	garbage := make([]byte, min(statistics.NextGC-statistics.HeapAlloc, maxBytes))
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.KeepAlive(garbage)
	runtime.GC()
}
