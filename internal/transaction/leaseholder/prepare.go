package leaseholder

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

func (l *Leaseholder) handleBatch(batch *wire.PrepareBatch, caller eventloop.Caller) {
	l.prefetchPrepares(batch)
	for index := range batch.Items {
		item := &batch.Items[index]
		l.handlePrepare(&item.Prepare, caller.WithCallID(item.CallID))
	}
}

// handlePrepare evaluates the first delivery of a Prepare. A later delivery gets
// the same response and has no effect.
func (l *Leaseholder) handlePrepare(prepare *wire.Prepare, caller eventloop.Caller) {
	if p := l.findParticipant(prepare.Transaction.ID); p != nil {
		if prepare.Sequence <= p.maxSequence && !p.IsRevoked {
			if index := slices.IndexFunc(p.prepares, func(a acceptedPrepare) bool { return p.isPartOf(&a, prepare.Sequence, prepare.GetLocator()) }); index >= 0 {
				l.Context.Metrics.Count(metrics.WriteReplayed)
				p.prepares[index].isRepeated = true
				result := &wire.PrepareResult{Status: wire.PrepareReplicated, LockTimestamp: p.prepares[index].lockTimestamp}
				if p.unappliedLockCount == 0 {
					l.Context.Respond(caller, result) // The first response could arrive as late.
				} else {
					l.respondAfterApply(response{caller: caller, message: result})
				}
				return
			}
		}
		for _, r := range p.waiting {
			if other, isPrepare := r.body.(*wire.Prepare); isPrepare && other.Generation == prepare.Generation && other.IsPartOf(prepare.Sequence, prepare.GetLocator()) {
				l.recordDelivery(r, caller)
				l.Context.Respond(caller, &wire.Waiting{HasEnded: r.hasLockWaitEnded})
				return
			}
		}
	}
	l.startRequest(prepare, &prepare.Transaction, caller)
}

// isClosed reports whether the transaction may no longer lock in this group. A
// resolution marker is dropped only after the deadline, so one of the two always applies.
func (l *Leaseholder) isClosed(p *participant, now hlc.Timestamp) bool {
	return p.closed || now > p.Transaction.ID.Deadline || l.state.HasResolutionMarker(p.Transaction.ID)
}

// evaluatePrepare takes all locks of the Prepare at lock timestamp now, or none.
func (l *Leaseholder) evaluatePrepare(r *request, prepare *wire.Prepare, now hlc.Timestamp) {
	p := r.participant
	if l.isClosed(p, now) {
		if now > p.Transaction.ID.Deadline {
			l.Context.Metrics.Count(metrics.WriteExpired)
		}
		l.finishRequest(r, p.makeClosedResult())
		return
	}
	if !l.passWriteGate(r, prepare) {
		return
	}
	// Only now: Moved tells the coordinator that this group has not resolved the Prepare.
	if !l.admitRequest(prepare, r.caller) {
		l.finishRequest(r, nil)
		return
	}
	if l.refuseDisputedPrepare(r, prepare) {
		return
	}
	// A deletion needs no budget, because its caller sends one page at a time.
	if r.deletion == nil && !l.admitPrepare(r, prepare) {
		return
	}
	// A pause drops the claims, so a validation in pieces waits for the keys only before the first and after the last.
	if r.pieces != nil && !l.validateReadSpans(r, prepare) {
		return
	}
	for index := range prepare.Writes {
		write := &prepare.Writes[index]
		if l.locks.IsSuperseded(r.Owner, write.Key, prepare.Sequence) {
			continue
		}
		blocker := l.findLockBlocker(r, write.Key, locktable.GetMode(write), now)
		if blocker != nil && l.revokeDuplicate(r, prepare, write, blocker) {
			blocker = l.findLockBlocker(r, write.Key, locktable.GetMode(write), now)
		}
		if blocker != nil {
			l.blockWrite(r, prepare, write, blocker)
			return
		}
	}
	if len(prepare.ReadSpans) > 0 && r.pieces == nil && !l.validateReadSpans(r, prepare) {
		return
	}
	if !l.admitDeltas(r, prepare) {
		return
	}
	lock := &l.lock
	lock.ResetLock(&prepare.Prepare, prepare.GetEncoded(), now)
	committed, accepted := l.checkWrites(r, prepare, lock, l.balances[:0])
	if !accepted {
		return
	}
	l.acquireLocks(p, &prepare.Prepare, now, func(index int) locktable.Balance { return committed[index] })
	if prepare.OneEntry {
		p.closed = true
		p.markResolving(true)
	}
	l.addCommand(p, lock, prepare.OneEntry)
	for index := 0; index < len(prepare.Writes) && (r.hasWaited || p.HasWaiters()); index++ {
		if next := l.locks.FindNextWaiter(prepare.Writes[index].Key, r.Owner); next != nil && next.AnnounceTurn != nil {
			next.AnnounceTurn()
		}
	}
	if r.hasWaited {
		l.Context.Respond(r.caller, &wire.Waiting{HasEnded: true}) // A wound then no longer aborts the transaction.
	}
	l.respondAtCommit(r, wire.Acknowledgement{LockTimestamp: now})
}

// respondAtCommit ends a Prepare with a response that holds once the next entry is
// committed, so that the follower in the caller's zone may send it first.
func (l *Leaseholder) respondAtCommit(r *request, acknowledgement wire.Acknowledgement) {
	acknowledgement.Caller, acknowledgement.CallID = r.caller.GetAddress()
	l.traceEvaluation(r, &acknowledgement.Path)
	if next := l.next; acknowledgement.Caller == 0 {
		next.responses = append(next.responses, response{caller: r.caller, message: new(acknowledgement.GetResult())})
	} else {
		next.acknowledgements = append(next.acknowledgements, acknowledgement)
	}
	l.next.isDue = true
	l.flushIfFull()
	l.finishRequest(r, nil)
}

// blockWrite queues the Prepare behind the lock on one of its keys, or rejects it.
func (l *Leaseholder) blockWrite(r *request, prepare *wire.Prepare, write *kv.Write, blocker *locktable.Owner) {
	switch mode := locktable.GetMode(write); {
	case !prepare.OneEntry && l.isDuplicate(r, write, blocker):
		l.askCoordinator(r, l.findParticipant(blocker.Transaction.ID), false) // The confirming read will need the outcome.
		l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareConditionFailed, Key: write.Key})
	case l.rejectCertainConflict(r, prepare, write.Key):
	case mode == locktable.ModeExclusive && l.isQueueFull(r, write.Key):
		l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareQueueFull, Key: write.Key})
	default:
		l.block(r, blocker, write.Key, mode)
	}
}

// checkWrites checks the conditions of writes that no lock blocks, and returns
// the balances that it read. Otherwise it completes or blocks the request.
func (l *Leaseholder) checkWrites(r *request, prepare *wire.Prepare, lock *command.Lock, committed []locktable.Balance) ([]locktable.Balance, bool) {
	for index := range lock.Prepare.Writes {
		write := &lock.Prepare.Writes[index]
		committed = append(committed, locktable.Balance{})
		if write.Requires == 0 || r.deletion != nil || l.locks.IsSuperseded(r.Owner, write.Key, lock.Prepare.Sequence) {
			continue
		}
		if write.IsCommutative() {
			if l.waitForInheritedAdds(r, write.Key) {
				return nil, false
			}
			result, blocker := l.checkAdd(r, write)
			switch result {
			case locktable.AddAccepted:
				// The first pending add of a key needs a base, which a replica with row gaps cannot read.
				if value, isKnown, unpredictable := l.locks.PredictValue(write.Key); isKnown {
					lock.Bases = append(lock.Bases, command.Base{WriteIndex: uint32(index), Value: value})
				} else if unpredictable != nil {
					l.block(r, unpredictable, write.Key, noClaim)
					return nil, false
				}
				continue
			case locktable.AddRejected, locktable.AddUndecided:
				l.refuseAdd(r, prepare, write, result, blocker)
				return nil, false
			case locktable.AddAlone:
			}
		}
		version := l.applyCommits(write.Key, hlc.MaxTimestamp, l.state.PeekVersion(write.Key, hlc.MaxTimestamp))
		if write.Requires&kv.RequireVersion != 0 && !l.isReadVersion(prepare, write, version) {
			l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareConflict, Key: write.Key})
			return nil, false
		}
		if !write.Accepts(version) {
			l.rejectPrepare(r, prepare, makeFailedCondition(write.Key, version, lock.LockTimestamp))
			return nil, false
		}
		if write.Effect == kv.EffectAdd {
			committed[index] = locktable.ReadBalance(version)
			lock.Bases = append(lock.Bases, command.Base{WriteIndex: uint32(index), Value: committed[index].Value})
		}
	}
	return committed, true
}

// isReadVersion reports whether version, which was just looked up, is the one that the transaction read. A deletion
// loses its timestamp at the history horizon. One that followed the read is above the Prepare's ReadTimestamp.
func (l *Leaseholder) isReadVersion(prepare *wire.Prepare, write *kv.Write, version kv.Version) bool {
	return version.Timestamp == write.ReadVersion || (version.Timestamp == 0 && prepare.ReadTimestamp > l.state.GetHorizons().History)
}

func (l *Leaseholder) acquireLocks(p *participant, prepare *command.Prepare, lockTimestamp hlc.Timestamp, getCommitted func(index int) locktable.Balance) {
	for index := range prepare.Writes {
		if write := &prepare.Writes[index]; !l.locks.IsSuperseded(&p.Owner, write.Key, prepare.Sequence) {
			l.locks.Acquire(&p.Owner, write, prepare.Sequence, lockTimestamp, getCommitted(index))
		}
	}
	l.locks.AcquireSpans(&p.Owner, p.acceptPrepare(prepare, lockTimestamp).readSpans, lockTimestamp)
	l.addLockBytes(p, prepare.CountBytes())
	p.isStaged = p.isStaged || !prepare.IsUnstaged
}
