package expiry

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// Deleter runs the sweeps and the span deletions of one node.
type Deleter struct {
	loop   *control.Loop
	cache  *control.DirectoryCache
	router *router.Router
	sweeper
	spanDeletions  []*SpanDeletion
	isStoringSteps bool
	// Tick has nothing to do before nextTickAt, unless the directory is no longer observedDirectory.
	nextTickAt        time.Duration
	observedDirectory *directory.Directory
}

// NewDeleter returns a Deleter that sends its requests through the control loop's router.
func NewDeleter(loop *control.Loop, cache *control.DirectoryCache, calls *router.Router) *Deleter {
	return &Deleter{loop: loop, cache: cache, router: calls, sweeper: sweeper{sweepCallBudget: maxSweepCallCount}}
}

// GetNextTickTime returns when the loop must call Tick, unless an event arrives first.
func (d *Deleter) GetNextTickTime() time.Duration { return d.nextTickAt }

// Tick starts the requests that are due. The loop calls it after each batch of events.
func (d *Deleter) Tick() {
	if d.loop.Directory != d.observedDirectory {
		d.observeRules(d.observedDirectory)
		d.observedDirectory = d.loop.Directory
	} else if d.loop.Now < d.nextTickAt {
		return
	}
	d.nextTickAt = d.tickSweeps()
	d.spanDeletions = slices.DeleteFunc(d.spanDeletions, (*SpanDeletion).reportIfEnded)
	for _, deletion := range d.spanDeletions {
		d.nextTickAt = min(d.nextTickAt, deletion.pass.startDueCalls())
	}
}
