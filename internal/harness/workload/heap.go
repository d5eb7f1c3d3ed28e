package workload

import (
	"bytes"
	"runtime"
	"sync/atomic"
)

// prepareMemory must precede the load.
func (r *run) prepareMemory() {
	r.checker = newChecker(r.ledger, &r.violations)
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
	// One large block would skip the free pages between live objects, which the load uses first.
	const maxBytes, blockBytes = 256 << 20, 8 << 10
	garbage := make([][]byte, min(statistics.NextGC-statistics.HeapAlloc, maxBytes)/blockBytes)
	for index := range garbage {
		garbage[index] = bytes.Repeat([]byte{1}, blockBytes)
	}
	runtime.KeepAlive(garbage)
	runtime.GC()
}
