package recovery

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// LockHolder is a transaction whose locks are being resolved.
type LockHolder interface {
	// ListLockGroups returns the groups to which the loop's directory assigns a
	// key that may be locked. The caller may reorder them.
	ListLockGroups() []kv.GroupID
	// FinishResolution is called once every group has confirmed or timed out.
	FinishResolution()
}

// Resolution applies a final outcome to a transaction's locks. Coordinators and
// recoveries both end with it. Its owner may reuse it after FinishResolution.
type Resolution struct {
	ID        kv.TransactionID
	RecordKey []byte
	// Outcome is the record's response, or only StatusAborted for an abort without a record.
	Outcome    wire.Outcome
	Locks      LockHolder
	IsRecovery bool
	// MayWait is set if a request is unlikely to wait for the locks. The resolutions then
	// wait for others to the same group, and for the next outgoing frame.
	MayWait bool

	// attempt tells a response to the latest Resolver.Start from an earlier one.
	attempt      uint64
	pendingCount int
	isConfirmed  bool
}

// Start queues one command for each group and returns their number. A COMMITTED record is
// deleted only if every group confirms through consensus; otherwise it stays, and its
// leaseholder starts another recovery. FinishResolution may run within Start.
func (s *Resolver) Start(r *Resolution) int {
	d, groups := s.context.Directory, r.Locks.ListLockGroups()
	slices.Sort(groups)
	s.attemptCount++
	r.attempt, r.pendingCount, r.isConfirmed = s.attemptCount, 0, true
	recordGroup, decision := d.FindGroup(r.RecordKey), r.Outcome.GetDecision()
	for index, group := range groups {
		generation := d.Groups[group].Generation
		isResolved := group == recordGroup && r.Outcome.IsResolved && r.Outcome.Generation == generation
		if !isResolved && (index == 0 || group != groups[index-1]) {
			r.pendingCount++
			s.queueCommand(group, command.Resolve{ID: r.ID, Decision: decision, Generation: generation, IsRecovery: r.IsRecovery}, r)
		}
	}
	groupCount := r.pendingCount
	s.finishIfDone(r)
	return groupCount
}

func (s *Resolver) handleResponse(r *Resolution, response wire.Message) {
	if _, isMoved := response.(*router.Moved); isMoved {
		s.Start(r)
		return
	}
	r.pendingCount--
	r.isConfirmed = r.isConfirmed && response != nil
	s.finishIfDone(r)
}

func (s *Resolver) finishIfDone(r *Resolution) {
	if r.pendingCount > 0 {
		return
	}
	if r.isConfirmed && r.Outcome.Status == wire.StatusCommitted {
		s.cleanup.ID = r.ID
		s.router.Notify(s.context.Directory.FindGroup(r.RecordKey), &s.cleanup)
	}
	r.Locks.FinishResolution()
}
