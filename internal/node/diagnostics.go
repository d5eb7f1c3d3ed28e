package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// maxListedLockCount is the most locks that are listed of one holder.
const maxListedLockCount = 16

var lockModes = map[locktable.Mode]parakvv1.LockMode{
	locktable.ModeShared:    parakvv1.LockMode_LOCK_MODE_SHARED,
	locktable.ModeAdd:       parakvv1.LockMode_LOCK_MODE_ADD,
	locktable.ModeExclusive: parakvv1.LockMode_LOCK_MODE_EXCLUSIVE,
}

// LockQuery selects what ListLocks returns.
type LockQuery struct {
	// Transaction, if not nil, selects its locks and the waits by it or for it.
	Transaction *parakvv1.TransactionID
	// Limit is the most holders, and the most waits.
	Limit int
}

func (q LockQuery) matches(owner *locktable.Owner) bool {
	return q.Transaction == nil || (owner != nil && owner.Transaction.ID == coordinator.ConvertFromClientID(*q.Transaction).ID)
}

// InspectTransaction calls done, possibly on a loop, with the state of a transaction.
func (n *Node) InspectTransaction(transactionID []byte, timeout time.Duration, done func(coordinator.Inspection)) {
	if !n.IsReady() {
		done(coordinator.Inspection{Failure: n.newNotReadyError()})
		return
	}
	s, deadline := n.shards[0], n.environment.ReadMonotonic()+timeout
	s.post(func() { s.coordinator.InspectTransaction(transactionID, deadline, done) })
}

// ListLocks calls done on a loop with the oldest holders and waits in the leased
// groups. Nothing is recorded for it in advance, so it costs nothing between calls.
func (n *Node) ListLocks(query LockQuery, done func(*parakvv1.ListLocksResponse)) {
	response := &parakvv1.ListLocksResponse{}
	visitShards(n.shards, func(s *shard) { n.copyLocks(response, s.host.ListLocks(), query) }, func() {
		response.Holders = keepOldest(response.Holders, query.Limit, (*parakvv1.LockHolder).GetAgeMicroseconds)
		response.Waits = keepOldest(response.Waits, query.Limit, (*parakvv1.LockWait).GetAgeMicroseconds)
		done(response)
	})
}

func keepOldest[Item any, Age cmp.Ordered](items []Item, limit int, getAge func(Item) Age) []Item {
	slices.SortFunc(items, func(left, right Item) int { return cmp.Compare(getAge(right), getAge(left)) })
	return items[:min(len(items), limit)]
}

func (n *Node) copyLocks(response *parakvv1.ListLocksResponse, list leaseholder.LockList, query LockQuery) {
	holders := slices.DeleteFunc(list.Holders, func(holder leaseholder.Holder) bool { return !query.matches(holder.Owner) })
	for _, holder := range keepOldest(holders, query.Limit, func(holder leaseholder.Holder) time.Duration { return holder.Age }) {
		response.Holders = append(response.Holders, &parakvv1.LockHolder{
			TransactionId: n.encodeOwnerID(holder.Owner), GroupId: uint32(holder.Group), AgeMicroseconds: uint64(holder.Age.Microseconds()),
			LockCount: uint32(holder.CountLocks()), WaiterCount: uint32(holder.CountWaiters()), Locks: copyFirstLocks(holder.Owner),
		})
	}
	waits := slices.DeleteFunc(list.Waits, func(wait leaseholder.Wait) bool { return !query.matches(wait.Waiter) && !query.matches(wait.Blocker) })
	for _, wait := range keepOldest(waits, query.Limit, func(wait leaseholder.Wait) time.Duration { return wait.Age }) {
		response.Waits = append(response.Waits, &parakvv1.LockWait{
			Key: bytes.Clone(wait.Key), TransactionId: n.encodeOwnerID(wait.Waiter), BlockerTransactionId: n.encodeOwnerID(wait.Blocker),
			AgeMicroseconds: uint64(wait.Age.Microseconds()),
		})
	}
}

func copyFirstLocks(owner *locktable.Owner) (locks []*parakvv1.Lock) {
	for key, mode := range owner.IterateKeys() {
		if len(locks) == maxListedLockCount {
			break
		}
		locks = append(locks, &parakvv1.Lock{Key: bytes.Clone(key), Mode: lockModes[mode]})
	}
	spans := owner.ListSpans()
	for _, span := range spans[:min(len(spans), maxListedLockCount-len(locks))] {
		locks = append(locks, &parakvv1.Lock{Key: bytes.Clone(span.Start), Mode: parakvv1.LockMode_LOCK_MODE_SPAN})
	}
	return locks
}

// encodeOwnerID returns the ID by which the client knows owner, or nil for no owner.
func (n *Node) encodeOwnerID(owner *locktable.Owner) []byte {
	if owner == nil {
		return nil
	}
	return coordinator.ConvertToClientID(n.GetDirectory().ClusterID, &owner.Transaction).Encode()
}
