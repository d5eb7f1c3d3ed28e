package runtimeconfig

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// The heap's headroom is what the process allocates between garbage collections. It
	// lasts for collectionInterval, up to a limit that depends on the memory. Each collection stalls the
	// event loops for about 10 ms (journal/performance/loop-stalls.md). The runtime forces one after 2 minutes, and
	// a longer interval leaves a margin, so that bursts of allocation cause no further one.
	collectionInterval    = 3 * time.Minute
	minHeadroomLimitBytes = 96 << 20
	maxHeadroomLimitBytes = 512 << 20
	// memoryPerHeadroomByte leaves most memory to the live heap, the store and the page cache.
	memoryPerHeadroomByte = 8
	// headroomTimeConstant smooths the allocation rate.
	headroomTimeConstant = 15 * time.Second
	heapCheckInterval    = 200 * time.Millisecond
	// idleBytesPerCheck is about what heartbeats and range statistics allocate. It adds no headroom.
	idleBytesPerCheck = 128 << 10

	// defaultGCPercent is that of the runtime: a headroom as large as the live heap. It applies up to the
	// headroom's limit. A larger heap is mostly the block cache of a build without cgo, which would count twice.
	defaultGCPercent = 100
	minGCPercent     = 25
	// minLiveBytes is the live heap that the runtime assumes for a smaller one.
	minLiveBytes = 4 << 20
	// A change of the percentage stops the world, so one below 1/gcPercentToleranceDivisor is skipped.
	gcPercentToleranceDivisor = 8
)

// heapSizer makes garbage collections rare under load, and the heap small without it.
type heapSizer struct {
	headroomBytes, limitBytes, allocatedBytes int64
	gcPercent                                 int64
}

func newHeapSizer(memoryBytes uint64) *heapSizer {
	return &heapSizer{limitBytes: int64(min(max(memoryBytes/memoryPerHeadroomByte, minHeadroomLimitBytes), maxHeadroomLimitBytes)), gcPercent: defaultGCPercent}
}

// observeHeap updates gcPercent, once per heapCheckInterval. allocatedBytes is cumulative. The headroom
// grows faster than the heap, so a sudden load causes no collection before it reaches limitBytes.
func (s *heapSizer) observeHeap(allocatedBytes, liveBytes int64) (hasChanged bool) {
	const growthFactor = int64(collectionInterval / headroomTimeConstant)
	s.headroomBytes -= s.headroomBytes / int64(headroomTimeConstant/heapCheckInterval)
	s.headroomBytes = min(max(s.headroomBytes+growthFactor*(allocatedBytes-s.allocatedBytes-idleBytesPerCheck), 0), s.limitBytes)
	s.allocatedBytes = allocatedBytes
	liveBytes = max(liveBytes, minLiveBytes)
	percent := max(100*max(s.headroomBytes, min(liveBytes, s.limitBytes))/liveBytes, minGCPercent)
	if hasChanged = max(percent, s.gcPercent)-min(percent, s.gcPercent) > s.gcPercent/gcPercentToleranceDivisor; hasChanged {
		s.gcPercent = percent
	}
	return hasChanged
}

// SizeHeap adapts the garbage collector of the whole process to its allocation rate and to memoryBytes, until
// ctx ends. It leaves the choice to the operator if GOGC or GOMEMLIMIT is set.
func SizeHeap(ctx context.Context, memoryBytes uint64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	sizer := newHeapSizer(memoryBytes)
	metrics.Read(samples)
	sizer.allocatedBytes = int64(samples[0].Value.Uint64()) // The reservation of ReserveHugeHeap is no load.
	for timers.SleepFor(ctx, heapCheckInterval) == nil {
		if metrics.Read(samples); sizer.observeHeap(int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())) {
			debug.SetGCPercent(int(sizer.gcPercent))
		}
		debug.SetMemoryLimit(measureMemoryUsage().computeRuntimeLimit(int64(min(memoryBytes, math.MaxInt64))))
	}
}
