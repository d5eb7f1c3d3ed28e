package mvcc

import (
	"sync"
	"sync/atomic"
)

// backgroundGroup is the goroutines of a store, which may use Pebble.
type backgroundGroup struct {
	// mutex orders the start of a goroutine with stopGoroutines.
	mutex      sync.Mutex
	isRunning  atomic.Bool
	goroutines sync.WaitGroup
}

// startGoroutine does nothing unless isRunning is set.
func (g *backgroundGroup) startGoroutine(run func()) (isStarted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isStarted = g.isRunning.Load(); isStarted {
		g.goroutines.Go(run)
	}
	return isStarted
}

func (g *backgroundGroup) isStopped() bool { return !g.isRunning.Load() }

func (g *backgroundGroup) stopGoroutines() {
	g.mutex.Lock()
	g.isRunning.Store(false)
	g.mutex.Unlock()
	g.goroutines.Wait()
}

// backgroundTask runs a function on a goroutine that exists only while there are
// requests. Runs never overlap, and one begins after each request.
type backgroundTask struct {
	run   func()
	group *backgroundGroup
	// requestCount is positive while the goroutine exists.
	requestCount atomic.Int64
}

func (t *backgroundTask) requestRun() {
	if t.requestCount.Add(1) == 1 && !t.group.startGoroutine(t.serveRequests) {
		t.requestCount.Store(0)
	}
}

func (t *backgroundTask) serveRequests() {
	for count := t.requestCount.Load(); count > 0; count = t.requestCount.Add(-count) {
		t.run()
	}
}
