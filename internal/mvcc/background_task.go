package mvcc

import (
	"sync"
	"sync/atomic"
)

// backgroundTask runs a function on a goroutine that exists only while there are
// requests. Runs never overlap, and one begins after each request.
type backgroundTask struct {
	run        func()
	goroutines *sync.WaitGroup
	// requestCount is positive while the goroutine exists.
	requestCount atomic.Int64
}

func (t *backgroundTask) requestRun() {
	if t.requestCount.Add(1) > 1 {
		return
	}
	t.goroutines.Go(func() {
		for count := t.requestCount.Load(); count > 0; count = t.requestCount.Add(-count) {
			t.run()
		}
	})
}
