package runtimeconfig

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// The heap's headroom is what the process allocates between garbage collections.
	minHeadroomBytes = 96 << 20
	maxHeadroomBytes = 256 << 20
	// memoryPerHeadroomByte leaves most memory to the live heap, the store and the page cache.
	memoryPerHeadroomByte = 8

	heapCheckInterval = 100 * time.Millisecond
	// maxCollectionInterval precedes the collection that the runtime forces after two minutes.
	maxCollectionInterval = 110 * time.Second
)

// heapBallast raises the heap goal, which is twice the live heap. It is never
// written and has no pointers, so it is neither resident nor scanned.
var heapBallast []byte

// ConfigureGarbageCollector makes collections rare. With dedicated cores it also keeps
// page faults and the collector's work off the loops, until ctx ends. It affects the
// whole process, and leaves the choice to the operator if GOGC or GOMEMLIMIT is set.
func ConfigureGarbageCollector(ctx context.Context, memoryBytes uint64, hasDedicatedCores bool) {
	if heapBallast != nil || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if !hasDedicatedCores {
		heapBallast = make([]byte, minHeadroomBytes)
		return
	}
	headroomBytes := min(max(memoryBytes/memoryPerHeadroomByte, minHeadroomBytes), maxHeadroomBytes)
	heapBallast = make([]byte, headroomBytes*5/4)
	// Once collected, this block holds the headroom and the start of the live heap.
	populate := useHugePages(make([]byte, headroomBytes*3/2))
	runtime.GC()
	go func() {
		populate()
		collectEarly(ctx, headroomBytes)
	}()
}

// collectEarly starts each collection well before the heap goal. The runtime would start it
// as late as possible, and make the loops mark and sweep whenever its workers fall behind.
func collectEarly(ctx context.Context, headroomBytes uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for collectedAt := time.Now(); timers.SleepFor(ctx, heapCheckInterval) == nil; {
		metrics.Read(samples)
		heapBytes, triggerBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()+headroomBytes
		if heapBytes < triggerBytes {
			if time.Since(collectedAt) < maxCollectionInterval {
				continue
			}
			// The runtime returns the memory to the kernel that a collection finds unused.
			runtime.KeepAlive(make([]byte, triggerBytes-heapBytes))
		}
		runtime.GC()
		collectedAt = time.Now()
	}
}
