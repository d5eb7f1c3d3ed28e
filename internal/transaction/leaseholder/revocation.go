package leaseholder

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// When a transfer is submitted in two zones at once, each submission first locks the keys whose leaseholders are
// near it. The older one would then wait until the younger one's coordinator has learned of its rejection elsewhere,
// and need a second round of consensus. Instead, the leaseholder revokes the younger Prepare: it proposes its abort,
// and the older Prepare follows in the log at once. journal/transactions/concurrent-duplicates.md has the argument for these invariants:
//
//   - R1. A Prepare is revoked only if nobody can have learned that it is replicated: its Lock is not applied,
//     its acknowledgement has not left the leader, and no repeated Prepare or Query awaits a response.
//   - R2. Afterwards, this leaseholder reports it as replicated to nobody. A successor has either applied
//     the revocation, or has lost it together with all later commands.
//   - R3. So its transaction may still commit until the revocation is applied, and its locks
//     block reads until then. Only writes, whose commands follow in the log, pass them.

// revokeDuplicate reports whether it has revoked the Prepare of blocker, which must be younger and insert the key of write too.
// It proposes no entry, because the threshold of that would exceed the lock timestamp of prepare.
func (l *Leaseholder) revokeDuplicate(r *request, prepare *wire.Prepare, write *kv.Write, blocker *locktable.Owner) (isRevoked bool) {
	if prepare.IsUnstaged || !write.IsInsertion() || !r.Owner.Transaction.Precedes(&blocker.Transaction) || !l.locks.IsInserting(blocker, write.Key) {
		return false
	}
	p := l.findParticipant(blocker.Transaction.ID)
	if l.isHandoverProposed || !p.isRevocable() {
		return false
	}
	acknowledgement, isWithdrawn := l.withdrawAcknowledgement(&p.prepares[0])
	if !isWithdrawn {
		return false
	}
	l.Context.Metrics.Count(metrics.DuplicateRevoked)
	l.addClosingCommand(p.Transaction.ID, p.makeRevocation())
	p.markResolving(false)
	p.IsRevoked = true
	p.fenceCause = &wire.PrepareResult{Status: wire.PrepareConditionFailed, Key: bytes.Clone(write.Key)}

	acknowledgement.LockTimestamp = 0
	acknowledgement.Rejection = codec.Append(nil, &wire.PrepareResult{Status: wire.PrepareConditionFailed, Key: write.Key, IsFenced: true})
	l.next.acknowledgements = append(l.next.acknowledgements, acknowledgement)
	l.next.isDue = true
	return true
}

// isRevocable checks R1, apart from the acknowledgement. A Query, like any fence, closes the participant.
func (p *participant) isRevocable() bool {
	hasOneStagedPrepare := len(p.prepares) == 1 && p.isStaged && len(p.waiting) == 0 && !p.hasAdoptedState
	return hasOneStagedPrepare && p.unappliedLockCount > 0 && !p.closed && !p.prepares[0].isRepeated
}

// makeRevocation returns the command that aborts and fences the participant's Prepare, with its record if it has that.
func (p *participant) makeRevocation() command.Command {
	if p.prepares[0].hasRecord {
		return &command.Decide{ID: p.Transaction.ID, RecordKey: p.Transaction.RecordKey, Decision: command.MakeAbort(), IsRecovery: true}
	}
	return &command.Resolve{ID: p.Transaction.ID, Decision: command.MakeAbort(), IsRecovery: true}
}

// withdrawAcknowledgement removes the acknowledgement of accepted, unless that may have been sent.
func (l *Leaseholder) withdrawAcknowledgement(accepted *acceptedPrepare) (acknowledgement wire.Acknowledgement, isWithdrawn bool) {
	unproposed := l.next.acknowledgements
	index := wire.FindRecentAcknowledgement(unproposed, accepted.lockTimestamp)
	if index < 0 {
		return l.replica.WithdrawAcknowledgement(accepted.lockTimestamp)
	}
	acknowledgement = unproposed[index]
	l.next.acknowledgements = slices.Delete(unproposed, index, index+1)
	return acknowledgement, true
}
