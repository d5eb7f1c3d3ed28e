package coordinator

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// An add does not wait for the pending adds on its key. If its leaseholder's clock lags the commit timestamp of an
// acknowledged one, it commits below that one. So a commit that sees such a lag raises those clocks before it responds.

// clockRaiseTimeout keeps a failed leaseholder from delaying a replicated commit for a whole failover.
const clockRaiseTimeout = 100 * time.Millisecond

// clockBound estimates the slowest clock that has stamped a lock, unless that clock has stepped since.
type clockBound struct {
	// firstSentAt precedes the sending of every unacknowledged Prepare.
	firstSentAt time.Duration
	// origin is the bound at a monotonic time of zero. It is zero before the first stamp.
	origin hlc.Timestamp
}

func (b *clockBound) recordStamp(stamp hlc.Timestamp, stampedAt time.Duration) {
	if origin := stamp.Add(-stampedAt); b.origin == 0 || origin < b.origin {
		b.origin = origin
	}
}

func (t *transaction) handleReplicatedPrepare(stamp hlc.Timestamp) {
	event := commitstate.Event{Kind: commitstate.PrepareReplicated, Timestamp: stamp}
	stampedAt := t.slowestClock.firstSentAt
	if t.hasWaited && t.getState() != commitstate.Staged {
		stampedAt = t.context.Now // The wait would hide a step. This errs toward a needless round trip.
	}
	t.slowestClock.recordStamp(stamp, stampedAt)
	timestamp := max(stamp, t.machine.GetTimestamp())
	if t.getState() == commitstate.Staged && t.machine.CountUnreplicated() == 1 && timestamp > t.slowestClock.origin.Add(t.context.Now) {
		t.raiseAddClocks(timestamp, event)
		return
	}
	t.applyEvent(event)
	t.resumeRejection()
}

// raiseAddClocks applies the last Prepare's event once the leaseholders of the adds have received a clock of at least timestamp.
// To the commit protocol, that equals a delay of the Prepare's response.
func (t *transaction) raiseAddClocks(timestamp hlc.Timestamp, event commitstate.Event) {
	var groups []kv.GroupID
	for index := range t.keys {
		if write := &t.keys[index].write; write.IsCommutative() {
			groups = append(groups, t.context.Directory.FindGroup(write.Key))
		}
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	pendingCount := len(groups)
	if pendingCount == 0 {
		t.applyEvent(event)
		return
	}
	t.context.Clock.Observe(timestamp) // Each frame's header carries the clock.
	for _, group := range groups {
		t.calls.Start(t.router, &router.Call{
			Group: group, Request: &wire.ReadClock{Generation: t.context.Directory.Groups[group].Generation}, Deadline: t.context.Now + clockRaiseTimeout,
			Handle: func(wire.Message) {
				if pendingCount--; pendingCount == 0 {
					t.applyEvent(event)
				}
			},
		})
	}
}
