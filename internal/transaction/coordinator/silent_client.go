package coordinator

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// LockDeferrer is a Caller whose client may have been silent lately.
type LockDeferrer interface {
	// DefersLocks reports whether the step leaves its writes to the commit, and reserves nothing.
	// A further silence then need not abort the transaction.
	DefersLocks() bool
}

func (s *step) defersLocks() bool {
	deferrer, isDeferrer := s.caller.(LockDeferrer)
	return isDeferrer && deferrer.DefersLocks()
}

// AbortSilentTransaction aborts a transaction that would otherwise hold locks until its client sends another step.
func (c *Coordinator) AbortSilentTransaction(transactionID []byte, failure *parakvv1.Error) {
	meta, parseFailure := c.parseTransactionID(transactionID)
	t := c.findOpenTransaction(meta.ID)
	if parseFailure != nil || t == nil || slices.ContainsFunc(t.steps, func(s *step) bool { return s.isCommit }) {
		return
	}
	if len(t.lockedGroups) > 0 || slices.ContainsFunc(t.steps, func(s *step) bool { return !s.defersLocks() }) {
		t.abort(failure)
	}
}
