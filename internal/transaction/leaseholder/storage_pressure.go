package leaseholder

import (
	"slices"
	"time"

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
	// criticalDiskTimeout is how long deletions wait for a flush or a merge to end wire.PressureDiskCritical.
	criticalDiskTimeout = 3 * time.Second
)

// applyStoragePressure reports whether it ended a Prepare that the stores of a majority
// cannot take. Deletions free space only after the history retention and use some until then,
// as does the outcome of any commit. So deletions and conditions pass below wire.PressureDiskCritical.
func (l *Leaseholder) applyStoragePressure(r *request, prepare *wire.Prepare) bool {
	pressure, node := l.replica.FindStoragePressure()
	// A group needs its only full disk until the lease has moved or the other follower has caught up.
	isTransient := pressure.IsDiskFull() && l.replica.HasSpaceForPuts()
	if pressure < wire.PressureDiskCritical && !isTransient {
		l.criticalDiskDeadline = 0
	} else if l.criticalDiskDeadline == 0 || l.Context.Now >= l.criticalDiskDeadline+criticalDiskTimeout {
		// Only a Prepare samples the pressure, so an old deadline may belong to an earlier shortage.
		l.criticalDiskDeadline = l.Context.Now + criticalDiskTimeout
	}
	switch pressure {
	case wire.PressureDiskFull, wire.PressureDiskExhausted, wire.PressureDiskScarce, wire.PressureDiskCritical, wire.PressureDiskDepleted:
		hasEffect := func(effect kv.Effect) bool {
			return slices.ContainsFunc(prepare.Writes, func(write kv.Write) bool { return write.Effect == effect })
		}
		isCritical := pressure >= wire.PressureDiskCritical
		needsSpace := hasEffect(kv.EffectPut) || hasEffect(kv.EffectAdd)
		if maxBytes, _ := l.replica.FindLockLimit(); isTransient && l.Context.Now < l.criticalDiskDeadline && (needsSpace || l.lockBytes+prepare.CountBytes() > maxBytes/2) {
			l.postponePrepare(r)
			return true
		}
		if needsSpace || (isCritical && l.Context.Now >= l.criticalDiskDeadline) {
			l.Context.Metrics.Count(metrics.WriteRejectedDiskFull)
			l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareDiskFull, FullNode: node})
			return true
		}
		if isCritical {
			l.postponePrepare(r)
			return true
		}
		return l.applyLockLimit(r, prepare)
	case wire.PressureBacklog:
		byteCount := 0
		for index := range prepare.Writes {
			byteCount += len(prepare.Writes[index].Key) + len(prepare.Writes[index].Value) + rowOverheadBytes
		}
		if byteCount >= bulkPrepareBytes {
			// The coordinator sends it again. That slows a bulk load to the pace of the
			// disk before a full write buffer would block a loop.
			l.postponePrepare(r)
			return true
		}
	case wire.PressureNone:
	}
	return false
}

// postponePrepare ends a Prepare that its coordinator will send again. The notice lets
// reads and older transactions abort the transaction, which may hold locks in other groups.
func (l *Leaseholder) postponePrepare(r *request) {
	l.Context.Metrics.Count(metrics.WriteDelayed)
	l.finishRequest(r, &wire.Waiting{})
}

// applyLockLimit reports whether it rejected a Prepare whose locks a full disk cannot take. Each checkpoint writes
// all held locks. The Prepare does not wait, because its transaction may hold the budget of other groups. Half of
// the limit is for the oldest transaction, or large ones would keep aborting each other.
func (l *Leaseholder) applyLockLimit(r *request, prepare *wire.Prepare) bool {
	maxBytes, node := l.replica.FindLockLimit()
	switch byteCount := prepare.CountBytes(); {
	case r.participant.lockBytes+byteCount > maxBytes:
		l.Context.Metrics.Count(metrics.WriteRejectedDiskFull)
		l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareDiskFull, FullNode: node})
	case l.lockBytes+byteCount > maxBytes, l.lockBytes+byteCount > maxBytes/2 && l.hasOlderLockHolder(r.participant):
		l.Context.Metrics.Count(metrics.RequestShed)
		l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareOverloaded})
	default:
		return false
	}
	return true
}

func (l *Leaseholder) hasOlderLockHolder(p *participant) bool {
	return slices.ContainsFunc(l.participantOrder, func(other orderedParticipant) bool {
		return other.lockBytes > 0 && other.Transaction.Precedes(&p.Transaction)
	})
}

// lacksSpaceForRecord applies to a commit without locks, whose coordinator may get no heartbeats from the full nodes.
func (l *Leaseholder) lacksSpaceForRecord(p *participant, record *command.Record) bool {
	pressure, _ := l.replica.FindStoragePressure()
	return pressure >= wire.PressureDiskScarce && len(record.LockKeys) == 0 && p.CountLocks() == 0
}
