package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// pushCost is the time in which a loop earns one push to each coordinator, and
	// pushBurstCount how many it may save.
	pushCost       = 20 * time.Millisecond
	pushBurstCount = 64
	// A transaction of unbudgetedPushAge is pushed in any case, so that a lasting backlog
	// cannot hide an abandoned one.
	unbudgetedPushAge = 5 * time.Second
)

// coordinatorState is what the leaseholders of one event loop know of one coordinator.
type coordinatorState struct {
	// budgetFullAt is when all pushes so far are paid for, apart from those of extraPushCount.
	budgetFullAt time.Duration
	// extraPushCount grows by two with each push that finds an abandoned transaction, so
	// the pushes double with each sweep while all do.
	extraPushCount int
	// isImpaired is whether the node was suspected or slow in the batch of events at checkedAt.
	checkedAt  time.Duration
	isImpaired bool
}

func (s *Services) getOrCreateCoordinatorState(node kv.NodeID) *coordinatorState {
	if int(node) >= len(s.coordinators) {
		s.coordinators = append(s.coordinators, make([]coordinatorState, int(node)+1-len(s.coordinators))...)
	}
	return &s.coordinators[node]
}

// isCoordinatorImpaired reads the liveness of node once per batch of events, and keeps it watched.
func (s *Services) isCoordinatorImpaired(node kv.NodeID) bool {
	state := s.getOrCreateCoordinatorState(node)
	if now := s.Context.Now; state.checkedAt != now {
		state.checkedAt, state.isImpaired = now, s.Context.Liveness.Watch(node, now) || s.Context.Liveness.IsSlow(node)
	}
	return state.isImpaired
}

// spendPush reports whether a transaction that no request waits for may be pushed. In a backlog
// every transaction is old and none is abandoned, so a sample of them tells as much as all.
func (c *coordinatorState) spendPush(now time.Duration) bool {
	if c.extraPushCount > 0 {
		c.extraPushCount--
		return true
	}
	if c.budgetFullAt-now >= pushBurstCount*pushCost {
		return false
	}
	c.budgetFullAt = max(c.budgetFullAt, now) + pushCost
	return true
}
