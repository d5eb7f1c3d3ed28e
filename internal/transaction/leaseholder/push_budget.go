package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// pushCost is the time in which a loop earns one push to each coordinator, and
	// pushBurstCount how many it may save. Sixty nodes have 3,600 such budgets.
	pushCost       = 200 * time.Millisecond
	pushBurstCount = 64
	// A transaction of unbudgetedPushAge is pushed in any case, so that a lasting backlog
	// cannot hide an abandoned one.
	unbudgetedPushAge = 5 * time.Second
)

// pushBudget limits the pushes of one event loop to one coordinator.
type pushBudget struct {
	// fullAt is when all pushes so far are paid for, apart from those of extraPushCount.
	fullAt time.Duration
	// extraPushCount grows by two with each push that finds an abandoned transaction, so
	// the pushes double with each sweep while all do.
	extraPushCount int
}

func (s *Services) getOrCreatePushBudget(node kv.NodeID) *pushBudget {
	if int(node) >= len(s.pushBudgets) {
		s.pushBudgets = append(s.pushBudgets, make([]pushBudget, int(node)+1-len(s.pushBudgets))...)
	}
	return &s.pushBudgets[node]
}

// spendPush reports whether a transaction that no request waits for may be pushed. In a backlog
// every transaction is old and none is abandoned, so a sample of them tells as much as all.
func (b *pushBudget) spendPush(now time.Duration) bool {
	if b.extraPushCount > 0 {
		b.extraPushCount--
		return true
	}
	if b.fullAt-now >= pushBurstCount*pushCost {
		return false
	}
	b.fullAt = max(b.fullAt, now) + pushCost
	return true
}

// admitRoutinePush reports whether to push a transaction that no request waits for.
func (l *Leaseholder) admitRoutinePush(p *participant) bool {
	age := l.Context.Now - p.since
	if age >= unbudgetedPushAge {
		return true
	}
	// A transaction lasts for a request, the replication of its decision and a resolution.
	const requestsPerTransaction = 3
	isExplained := age < minPushInterval+requestsPerTransaction*l.Context.Liveness.GetCongestionDelay()
	return !isExplained && l.getOrCreatePushBudget(p.Transaction.ID.Coordinator()).spendPush(l.Context.Now)
}
