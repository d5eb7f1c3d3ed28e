package poller

import (
	"runtime"
	_ "unsafe" // for go:linkname
)

// renewTimeSlice yields without the global run queue, from which another thread would
// often take the goroutine. During a collection it needs that queue, because a mark
// worker may take the processor. On shared cores, it lowers the median latency by 10% (journal/performance/unproven-mechanisms.md).
func renewTimeSlice() {
	if writeBarrier.isEnabled {
		runtime.Gosched()
	} else {
		yieldLocally()
	}
}

// The runtime keeps both symbols linkable: see go.dev/issue/67401.
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	isEnabled bool
	_         [3]byte
	_         uint64
}
