package node

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
)

// runner is what one goroutine of the driver runs: its own loop or, while the shards are
// merged, all of them or none. All that one of its batches sends to a node shares a frame,
// and all that it appends to the log shares a sync.
type runner struct {
	loop *loop
	// isShortOfCPU is a copy from pacing.
	isShortOfCPU atomic.Bool
	// mutex guards the fields below. A shard runs either under its own runner's mutex, or
	// under the first runner's while Node.areShardsMerged is set.
	mutex  sync.Mutex
	now    time.Duration
	pacing pacing.Thread
	// queueDelay is the highest of the standing delays of delayMeter, the log and the store.
	delayMeter admission.DelayMeter
	queueDelay time.Duration
	// frames is indexed by node ID, and pendingFrames lists those that are not empty.
	frames        []*outgoingFrame
	pendingFrames []*outgoingFrame
	needsSync     bool
}

// shardMerger belongs to the first runner, apart from its atomic fields.
type shardMerger struct {
	areShardsMerged atomic.Bool
	// shardBusyTime sums the batches of all shards.
	shardBusyTime atomic.Int64
	mergePolicy   pacing.MergePolicy
}

func newRunner(l *loop) *runner {
	r := &runner{loop: l}
	r.pacing.FixedInterval = l.node.config.BatchInterval
	return r
}

// RunLoop handles a loop's queued events and due timers. The driver calls it
// again after WakeLoop or once the returned duration has passed.
func (n *Node) RunLoop(index int) time.Duration {
	r := n.loops[index].ownRunner
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index == 0 {
		n.updateShardMerge()
	}
	switch {
	case index == len(n.shards) || !n.areShardsMerged.Load():
		return r.runLoops(n.loops[index : index+1])
	case index == 0:
		return r.runLoops(n.loops[:len(n.shards)])
	default:
		return idleSleep // The first runner has run after the merge, so it saw the events of this wake-up.
	}
}

// IsShortOfCPU reports whether a loop's events queue for so long that its driver should save CPU time, at the cost of latency.
func (n *Node) IsShortOfCPU(index int) bool {
	return n.loops[index].ownRunner.isShortOfCPU.Load()
}

func (n *Node) wakeRunner(loopIndex int) {
	if loopIndex < len(n.shards) && n.areShardsMerged.Load() {
		loopIndex = 0
	}
	n.environment.WakeLoop(loopIndex)
}

func (r *runner) runLoops(loops []*loop) time.Duration {
	n := r.loop.node
	// The monotonic clock may start at zero, which timers use to mean unset.
	r.now = max(n.environment.ReadMonotonic(), 1)
	for _, l := range loops {
		l.handleEvents(r.now)
	}
	if n.isProcessingDisabled.Load() {
		return idleSleep
	}
	for _, l := range loops {
		l.flushEvents() // A later loop's events may have made the entries of all due.
	}
	r.sendPending(r.now)
	if n.config.FlushResponses != nil {
		n.config.FlushResponses()
	}
	dueAt := r.now + idleSleep
	for _, l := range loops {
		dueAt = min(dueAt, l.finishBatch())
	}
	r.sendPending(r.now)
	for _, frame := range r.pendingFrames {
		dueAt = min(dueAt, frame.dueAt)
	}
	finishedAt := n.environment.ReadMonotonic()
	r.pacing.UpdateInterval(finishedAt)
	r.isShortOfCPU.Store(r.pacing.IsShortOfCPU())
	r.updateQueueDelay(loops, finishedAt)
	if r.loop != n.control.loop {
		n.shardBusyTime.Add(int64(finishedAt - r.now))
	}
	r.loop.context.Metrics.Observe(metrics.StageEventBatch, finishedAt-r.now)
	return max(0, dueAt-finishedAt)
}

// updateShardMerge moves the other shards to or from the first runner, between its batches.
func (n *Node) updateShardMerge() {
	first, wasMerged, now := n.loops[0].ownRunner, n.areShardsMerged.Load(), n.environment.ReadMonotonic()
	if len(n.shards) == 1 || !n.mergePolicy.IsDue(now) {
		return
	}
	isMerged := n.mergePolicy.DecideMerge(now, time.Duration(n.shardBusyTime.Swap(0)), first.pacing.HasLongInterval(), wasMerged)
	// The busy time would show a failover's backlog only after one thread has drained most of it.
	isMerged = isMerged && n.countBacklog() < fullBacklogCount
	if n.config.AlternatesShardMerge {
		isMerged = !wasMerged
	}
	if isMerged == wasMerged {
		return
	}
	n.config.Metrics.Count(metrics.ShardMergeChanged)
	others := n.shards[1:]
	for _, s := range others {
		s.ownRunner.mutex.Lock()
		// A deferred frame would wait for a batch that no longer runs.
		s.ownRunner.sendPending(math.MaxInt64)
		if s.setRunner(s.ownRunner); isMerged {
			s.setRunner(first)
		}
	}
	n.areShardsMerged.Store(isMerged)
	for _, s := range others {
		s.ownRunner.mutex.Unlock()
		n.environment.WakeLoop(s.context.LoopIndex)
	}
}
