package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// StalledCommitAge exceeds a failover and the blocking limit of a first attempt, so neither counts as a stall.
const StalledCommitAge = time.Second

// AddActiveTransactions adds the counts of this loop to list, and its limit oldest transactions without an outcome.
func (c *Coordinator) AddActiveTransactions(list *parakvv1.ListTransactionsResponse, limit int) {
	var active []*transaction
	for _, t := range c.transactionOrder {
		if t.getState().HasEnded() {
			continue
		}
		list.TransactionCount++
		if t.commitDeadline != 0 && c.context.Now-t.commitArrivedAt > StalledCommitAge {
			list.StalledCommitCount++
		}
		if limit > 0 {
			active = append(active, t.transaction)
		}
	}
	slices.SortFunc(active, func(left, right *transaction) int { return cmp.Compare(left.beganAt, right.beganAt) })
	for _, t := range active[:min(len(active), limit)] {
		list.Transactions = append(list.Transactions, &parakvv1.ActiveTransaction{
			TransactionId: bytes.Clone(t.encodedID), ClientName: t.client.Name, ClientAddress: t.client.Address, State: t.describeActivity(),
			AgeMicroseconds: uint64((c.context.Now - t.beganAt).Microseconds()), IdleMicroseconds: uint64(t.getIdleTime().Microseconds()),
			BlockingMicroseconds: uint64(t.blocking.elapsed.Microseconds()), KeyCount: uint32(len(t.keys)),
		})
	}
}

// describeActivity returns parakvv1.ActiveTransaction.State.
func (t *transaction) describeActivity() string {
	switch {
	case t.getState() == commitstate.Aborting:
		return "aborting"
	case t.calls.IsWaiting():
		return "lock_wait"
	case !t.isKeptOpen():
		return "committing"
	case len(t.steps) == 0:
		return "idle"
	default:
		return "running"
	}
}
