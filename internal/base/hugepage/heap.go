package hugepage

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// heapCheckInterval is the period of Heap.Run.
	heapCheckInterval = 200 * time.Millisecond
	// The resident pages lead the heap by minLeadBytes plus twice its latest growth, up to maxLeadBytes.
	minLeadBytes, maxLeadBytes = PageBytes, 4 * PageBytes
	// A heap that has shrunk keeps huge pages up to one or two times marginBytes beyond its size.
	marginBytes = 16 * PageBytes
)

// heapRegion is the part of the address space that Go's heap fills first.
type heapRegion interface {
	// populatePage makes the huge page at offset resident, and returns the CPU time of its fault.
	populatePage(offset int) (time.Duration, error)
	// limitHugePages selects huge pages below offset, and small ones from it on. Resident pages keep their size.
	limitHugePages(offset int)
}

// Heap keeps the start of Go's heap on huge pages. The objects of the commit path lie
// scattered among garbage, so on small pages most of their uses miss the TLB (journal/performance/heap-on-huge-pages.md).
type Heap struct {
	region      heapRegion
	regionBytes int
	// retainedBytes is the size of the heap at the last check, and populatedBytes the end of the resident pages.
	retainedBytes, populatedBytes int
	// peakBytes is the highest retainedBytes, and hugeBytes the latest offset of limitHugePages.
	peakBytes, hugeBytes int
	faults               *faultMonitor
}

// ReserveHeap selects huge pages for the next byteCount bytes of Go's heap. It makes none resident.
// It stops the world, and must precede the allocations of the process's work. The caller must call Run.
func ReserveHeap(byteCount int) *Heap {
	region, regionBytes := reserveHeapRegion(byteCount)
	return &Heap{region: region, regionBytes: regionBytes, hugeBytes: regionBytes, faults: &processFaults}
}

// Run returns when ctx ends, or when the heap uses no more huge pages.
func (h *Heap) Run(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	for h.region != nil {
		metrics.Read(samples)
		retainedBytes := 0
		for _, sample := range samples {
			retainedBytes += int(sample.Value.Uint64())
		}
		if !h.populateAhead(retainedBytes) || timers.SleepFor(ctx, heapCheckInterval) != nil {
			return
		}
	}
}

// populateAhead faults the pages that the heap will use next, so that no event loop has to. The runtime
// allocates the lowest free address, so a heap of retainedBytes ends at about that offset. It returns
// false, and ends the use of huge pages, if their faults fail or are slow.
func (h *Heap) populateAhead(retainedBytes int) (isEnabled bool) {
	leadBytes := min(minLeadBytes+2*max(retainedBytes-h.retainedBytes, 0), maxLeadBytes)
	heapEnd := retainedBytes / PageBytes * PageBytes
	if retainedBytes < h.retainedBytes || h.populatedBytes < heapEnd {
		h.populatedBytes = heapEnd // The runtime has released pages, or has faulted them itself.
	}
	h.retainedBytes = retainedBytes
	h.updateHugeBytes()
	for ; h.populatedBytes < min(retainedBytes+leadBytes, h.regionBytes); h.populatedBytes += PageBytes {
		duration, err := h.region.populatePage(h.populatedBytes)
		h.faults.observeFault(duration)
		if err != nil || h.faults.hasSlowFaults() {
			h.region.limitHugePages(0)
			return false
		}
	}
	return true
}

// updateHugeBytes excludes the addresses that the heap has released. A few objects remain among them, and
// the kernel would otherwise fill each of their pages up to a huge one, until the heap had its peak size again.
func (h *Heap) updateHugeBytes() {
	h.peakBytes = max(h.peakBytes, h.retainedBytes)
	hugeBytes := (h.retainedBytes/marginBytes + 2) * marginBytes
	if hugeBytes >= min(h.peakBytes, h.regionBytes) {
		hugeBytes = h.regionBytes
	}
	if hugeBytes != h.hugeBytes {
		h.hugeBytes = hugeBytes
		h.region.limitHugePages(hugeBytes)
	}
}
