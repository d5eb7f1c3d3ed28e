package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// Holder is a transaction that holds locks in one group.
type Holder struct {
	*locktable.Owner
	Group kv.GroupID
	Age   time.Duration
}

// Wait is a request that waits for a lock.
type Wait struct {
	Key []byte
	// Waiter is nil for a read outside a transaction.
	Waiter, Blocker *locktable.Owner
	Age             time.Duration
}

// LockList refers to the memory of lock tables, so it is valid only until the
// event loop handles another event.
type LockList struct {
	Holders []Holder
	Waits   []Wait
}

// AppendLocks adds the group's lock holders and waiting requests to list.
func (l *Leaseholder) AppendLocks(list *LockList) {
	clusterTime := l.Context.Clock.Peek()
	for _, p := range l.participantOrder {
		if p.CountLocks() == 0 {
			continue
		}
		age := l.Context.Now - p.since
		if len(p.prepares) > 0 {
			// A replicated lock can be older than this term.
			age = max(age, clusterTime.Sub(p.prepares[0].lockTimestamp))
		}
		list.Holders = append(list.Holders, Holder{Owner: &p.Owner, Group: l.group, Age: age})
	}
	for _, r := range l.waiting {
		if blocker := r.GetBlocker(); !r.hasResponse && blocker != nil {
			list.Waits = append(list.Waits, Wait{Key: r.blockedKey, Waiter: r.Owner, Blocker: blocker, Age: l.Context.Now - r.arrivedAt})
		}
	}
}
