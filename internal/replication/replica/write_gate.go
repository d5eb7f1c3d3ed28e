package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// Only a leader decides which writes its group cannot store. It derives one gate from the disks of the voters
// that a commit needs (storage_pressure.go) and from the log of a log-only voter (log_retention.go).
// Its leaseholder enforces that gate, and its node reports it to all coordinators.

// maxPostponementTime is how long writes wait for a shortage that a flush, a merge or a lease transfer may end.
const maxPostponementTime = 3 * time.Second

// writeGateState is part of a leadership.
type writeGateState struct {
	admission leaseholder.Admission
	// postponedUntil is zero unless the group has such a shortage.
	postponedUntil time.Duration
}

// UpdateAdmission implements leaseholder.Replica.
func (r *Replica) UpdateAdmission() *leaseholder.Admission {
	admission := &r.leadership.admission
	pressure, fullNode := r.findStoragePressure()
	*admission = leaseholder.Admission{HasBacklog: pressure == wire.PressureBacklog, MaxLockBytes: math.MaxInt}
	if pressure.IsDiskFull() {
		r.restrictForFullDisk(admission, pressure, fullNode)
	} else {
		r.leadership.postponedUntil = 0
	}
	if laggingNode := r.findVoterThatBlocksWrites(); laggingNode != 0 {
		refused := admission.Gate.Refused | wire.ClassPut | wire.ClassLock
		if r.IsLogExhausted() {
			refused = wire.AllWriteClasses
		}
		admission.Gate = wire.WriteGate{Refused: refused, Cause: wire.CauseFullLog, Node: laggingNode}
	}
	if admission.Gate.Refused != 0 {
		r.host.gatedGroups[r.group] = true
	}
	return admission
}

// restrictForFullDisk admits deletes for as long as possible. They use space until the history retention
// has passed, as does the outcome of any commit, but only they free some afterwards.
func (r *Replica) restrictForFullDisk(admission *leaseholder.Admission, pressure wire.StoragePressure, fullNode kv.NodeID) {
	l := r.leadership
	// A group needs its only full disk until the lease has moved or the other follower has caught up.
	isTransient, isCritical := r.hasSpaceForPuts(), pressure >= wire.PressureDiskCritical
	blocked := wire.ClassPut
	var mayWait wire.WriteClasses
	if isTransient {
		mayWait = wire.ClassPut
	}
	if isCritical {
		blocked |= wire.ClassLock | wire.ClassValidation
		mayWait |= wire.ClassLock | wire.ClassValidation
	}
	if pressure >= wire.PressureDiskScarce {
		blocked |= wire.ClassOutcome
	}
	if mayWait == 0 {
		l.postponedUntil = 0
	} else if l.postponedUntil == 0 {
		l.postponedUntil = r.context.Now + maxPostponementTime
	}
	if r.context.Now < l.postponedUntil {
		admission.Postponed = mayWait
	}
	admission.Gate = wire.WriteGate{Refused: blocked &^ admission.Postponed, Cause: wire.CauseFullDisk, Node: fullNode}
	admission.MaxLockBytes, admission.LockLimitNode = r.findLockLimit()
}

// tickWriteGate reports whether the gate can change without a message.
func (r *Replica) tickWriteGate() bool {
	admission := r.UpdateAdmission()
	return admission.Gate.Refused|admission.Postponed != 0
}

// ListWriteGates returns the gates that are not open, ordered by group. A leader
// without a lease may have a successor, so its gate is left out.
func (h *Host) ListWriteGates() (gates []wire.GroupWriteGate) {
	for group := range h.gatedGroups {
		r := h.byGroup[group]
		if r == nil || r.leadership == nil || r.leadership.admission.Gate.Refused == 0 {
			delete(h.gatedGroups, group)
		} else if r.isServing() {
			gates = append(gates, wire.GroupWriteGate{Group: group, WriteGate: r.leadership.admission.Gate})
		}
	}
	slices.SortFunc(gates, func(a, b wire.GroupWriteGate) int { return cmp.Compare(a.Group, b.Group) })
	return gates
}
