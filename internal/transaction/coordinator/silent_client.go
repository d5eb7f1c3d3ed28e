package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// LockDeferrer is a Caller whose client may have been silent lately.
type LockDeferrer interface {
	// DefersLocks reports whether the step leaves its writes to the commit.
	// A further silence then need not abort the transaction.
	DefersLocks() bool
}

func (t *transaction) defersLocks(s *step) bool {
	deferrer, isDeferrer := s.caller.(LockDeferrer)
	return IsSilentClientPriority(uint64(t.meta.Priority)) || (isDeferrer && deferrer.DefersLocks())
}

// silentClientNodeID is the ID of no node. In a priority, it tells any coordinator that the client was silent in an earlier attempt.
const silentClientNodeID = 0

// IsSilentClientPriority reports whether priority is from an attempt whose client was silent.
func IsSilentClientPriority(priority uint64) bool {
	return priority != 0 && hlc.Timestamp(priority).NodeID() == silentClientNodeID
}

func (t *transaction) getRetryPriority() hlc.Timestamp {
	if t.wasClientSilent {
		return hlc.MakeTimestamp(t.meta.Priority.Microseconds(), silentClientNodeID)
	}
	return t.meta.Priority
}

// AbortSilentTransaction aborts a transaction that would otherwise hold locks until its client sends another step.
// One that holds only reservations loses those instead, because its commit validates its reads.
func (c *Coordinator) AbortSilentTransaction(transactionID []byte, failure *parakvv1.Error) {
	meta, parseFailure := c.parseTransactionID(transactionID)
	t := c.findOpenTransaction(meta.ID)
	if parseFailure != nil || t == nil || slices.ContainsFunc(t.steps, func(s *step) bool { return s.isCommit }) {
		return
	}
	t.wasClientSilent = true
	if t.lastSequence > 0 || slices.ContainsFunc(t.steps, t.mayTakeLocks) {
		t.abort(failure)
	} else {
		t.releaseReservations()
	}
}

// RestartIdleTimeout is for an open transaction whose next step may be arriving.
func (c *Coordinator) RestartIdleTimeout(transactionID []byte) {
	meta, parseFailure := c.parseTransactionID(transactionID)
	if t := c.findOpenTransaction(meta.ID); parseFailure == nil && t != nil {
		t.idleSince = c.context.Now
	}
}

func (t *transaction) mayTakeLocks(s *step) bool {
	return (s.hasOperations() && !t.defersLocks(s)) || s.get.GetForUpdate() || s.scan.GetForUpdate()
}

// releaseReservations keeps lockedGroups, because a delayed delivery of a read can reserve its keys again.
func (t *transaction) releaseReservations() {
	const releaseTimeout = time.Second
	for _, group := range slices.Compact(slices.Sorted(slices.Values(t.lockedGroups))) {
		t.router.Call(group, &wire.ReleaseReservations{ID: t.meta.ID}, t.context.Now+releaseTimeout, func(wire.Message) {})
	}
	t.reservedSpans = kv.SpanSet{}
	for index := range t.keys {
		t.keys[index].isReserved = false
	}
}
