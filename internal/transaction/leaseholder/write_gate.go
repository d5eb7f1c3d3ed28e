package leaseholder

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

const (
	// bulkPrepareBytes is the size of rows from which a Prepare waits for a backlog.
	bulkPrepareBytes = 32 << 10
	// rowOverheadBytes is about what a write buffer adds to a key and its value.
	rowOverheadBytes = 64
)

// Admission says which commands of new transactions a group can store.
type Admission struct {
	Gate wire.WriteGate
	// Postponed are the classes that wait for a shortage that may end soon. Otherwise Gate will refuse them.
	Postponed wire.WriteClasses
	// HasBacklog is set while the flushes or merges of a store that a commit needs are far behind.
	HasBacklog bool
	// MaxLockBytes is the space that the full disk of LockLimitNode has reserved for the group's locks, or math.MaxInt.
	MaxLockBytes  int
	LockLimitNode kv.NodeID
}

// passWriteGate reports whether the group can store prepare. Otherwise it has ended the request.
func (l *Leaseholder) passWriteGate(r *request, prepare *wire.Prepare) bool {
	admission := l.replica.UpdateAdmission()
	if admission.Gate.Refused|admission.Postponed == 0 && !admission.HasBacklog {
		return true
	}
	class, rowBytes := classifyPrepare(prepare)
	switch {
	case admission.Gate.Refuses(class):
		l.refusePrepare(r, admission.Gate.Cause, admission.Gate.Node)
	case admission.Postponed&class != 0:
		l.postponePrepare(r)
	case admission.Postponed&wire.ClassPut != 0 && l.lockBytes+prepare.CountBytes() > admission.MaxLockBytes/2:
		l.postponePrepare(r) // The limit of the locks ends with the same shortage.
	case admission.HasBacklog && rowBytes >= bulkPrepareBytes:
		l.postponePrepare(r) // That slows a bulk load to the pace of the disk before a full write buffer would block a loop.
	default:
		return l.reserveLockSpace(r, prepare, admission)
	}
	return false
}

func classifyPrepare(prepare *wire.Prepare) (class wire.WriteClasses, rowBytes int) {
	class = wire.ClassValidation
	for index := range prepare.Writes {
		write := &prepare.Writes[index]
		class = min(class, wire.ClassifyWrite(write))
		rowBytes += len(write.Key) + len(write.Value) + rowOverheadBytes
	}
	return class, rowBytes
}

func (l *Leaseholder) refusePrepare(r *request, cause wire.GateCause, node kv.NodeID) {
	if cause == wire.CauseFullDisk {
		l.Context.Metrics.Count(metrics.WriteRejectedDiskFull)
	}
	l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareRefused, RefusingGroup: l.group, RefusalCause: cause, FullNode: node})
}

// postponePrepare ends a Prepare that its coordinator will send again. The notice lets
// reads and older transactions abort the transaction, which may hold locks in other groups.
func (l *Leaseholder) postponePrepare(r *request) {
	l.Context.Metrics.Count(metrics.WriteDelayed)
	l.finishRequest(r, &wire.Waiting{})
}

// reserveLockSpace rejects a Prepare whose locks a full disk cannot take, and then returns false. Each checkpoint writes
// all held locks. The Prepare does not wait, because its transaction may hold the budget of other groups. Half of
// the limit is for the oldest transaction, or large ones would keep aborting each other.
func (l *Leaseholder) reserveLockSpace(r *request, prepare *wire.Prepare, admission *Admission) bool {
	maxBytes := admission.MaxLockBytes
	switch byteCount := prepare.CountBytes(); {
	case r.participant.lockBytes+byteCount > maxBytes:
		l.refusePrepare(r, wire.CauseFullDisk, admission.LockLimitNode)
	case l.lockBytes+byteCount > maxBytes, l.lockBytes+byteCount > maxBytes/2 && l.hasOlderLockHolder(r.participant):
		l.refuseForLockSpace(r)
	default:
		return true
	}
	return false
}

func (l *Leaseholder) hasOlderLockHolder(p *participant) bool {
	return slices.ContainsFunc(l.participantOrder, func(other orderedParticipant) bool {
		return other.lockBytes > 0 && other.Transaction.Precedes(&p.Transaction)
	})
}

// refusesRecord applies only to a commit without locks. Any other record ends an admitted transaction.
func (l *Leaseholder) refusesRecord(p *participant, record *command.Record) bool {
	return len(record.LockKeys) == 0 && p.CountLocks() == 0 && l.replica.UpdateAdmission().Gate.Refuses(wire.ClassOutcome)
}
