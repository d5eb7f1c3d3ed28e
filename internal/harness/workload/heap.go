package workload

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// generatorGCPercent makes collections rare, because their delay counts as latency. With
// many accounts, the heap instead grows by at most maxGarbageBytes.
const (
	generatorGCPercent = 400
	maxGarbageBytes    = 512 << 20
	// A bulk reader allocates about five times as much as the transfers. A ledger runs it in another process,
	// so each gets heap for about as many seconds as the transfers have, and does not multiply their collections.
	readerGarbageBytesPerRate = 20 << 10
	maxReaderGarbageBytes     = 2 << 30
	// maxTouchedBytes is the part of the transfers' heap that is faulted in before the load.
	maxTouchedBytes = 256 << 20
)

// prepareMemory must precede the load. The returned function restores the runtime's settings.
func (r *run) prepareMemory() (restore func()) {
	runtime.GC() // The checker reuses the memory of the list of all accounts.
	r.checker = newChecker(r.ledger, &r.violations)
	r.acknowledged = make([]atomic.Uint64, r.config.AccountCount)
	clear(r.acknowledged) // This faults its pages in.
	if !r.config.LimitProcessors {
		return func() {}
	}
	readerBytes := uint64(min(float64(r.config.countBulkReaders())*r.config.Rate*readerGarbageBytesPerRate, maxReaderGarbageBytes))
	defer touchHeap(maxTouchedBytes + readerBytes)
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	previousPercent := debug.SetGCPercent(int(min(generatorGCPercent, 100*maxGarbageBytes/statistics.HeapAlloc) + 100*readerBytes/statistics.HeapAlloc))
	return func() { debug.SetGCPercent(previousPercent) }
}

// touchHeap faults in the pages that the load allocates before its first garbage
// collection. On a virtual machine, those faults would otherwise delay transfers.
func touchHeap(maxBytes uint64) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	// One large block would skip the free pages between live objects, which the load uses first.
	const blockBytes = 8 << 10
	garbage := make([][]byte, min(statistics.NextGC-statistics.HeapAlloc, maxBytes)/blockBytes)
	for index := range garbage {
		garbage[index] = bytes.Repeat([]byte{1}, blockBytes)
	}
	runtime.KeepAlive(garbage)
	runtime.GC()
}
