package server

import "os"

// heapBallastBytes is the least that the process allocates between collections.
const heapBallastBytes = 96 << 20

// heapBallast raises the heap goal, which is twice the live heap. It is never
// written and has no pointers, so it is neither resident nor scanned.
var heapBallast []byte

// ConfigureGarbageCollector keeps a small heap from being collected many times
// per second. It affects the whole process, and leaves the choice to the
// operator if GOGC or GOMEMLIMIT is set.
func ConfigureGarbageCollector() {
	if heapBallast == nil && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, heapBallastBytes)
	}
}
