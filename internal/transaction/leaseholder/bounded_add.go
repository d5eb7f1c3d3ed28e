package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// An add is accepted only if its bound holds for every outcome of the pending adds. Near a bound, as on an account
// near zero, that is rarely so at its arrival. It then waits, and three rules keep the wait short:
//
//  1. The leaseholder asks for the outcomes of the pending adds, as a read does, and counts a commit once it is known.
//  2. The add is declined as soon as any fresh snapshot fails its bound. Later pending adds do not matter for that.
//  3. A stream of credits keeps every snapshot above zero, although waiting debits take all of the money. So the
//     adds that have arrived form a batch, and later ones wait until each of those is accepted or declined.
//
// spec/counter models the first two.

const (
	// batchDelay is how long an add waits for committing transactions before it starts a batch.
	batchDelay = 5 * time.Millisecond
	// openBatchDelay replaces it behind an open transaction, for whose client the later adds would wait too.
	openBatchDelay = 100 * time.Millisecond
	// maxStalledQueueLength limits the adds that wait for a lock that has outlasted any failover.
	maxStalledQueueLength = 32
)

// declineAdd rejects the Prepare if write fails on the newest snapshot of its key without an undecided write, and that
// snapshot has every commit that was acknowledged before the request arrived.
func (l *Leaseholder) declineAdd(r *request, prepare *wire.Prepare, write *kv.Write) (isDeclined bool) {
	blocker, lowestUndecided := l.locks.PeekReadBlocker(r.Owner, write.Key, r.bound)
	if blocker != nil {
		return false
	}
	at := min(r.evaluatedAt, lowestUndecided-1)
	if at < l.findFreshTimestamp([][]byte{write.Key}, readRows{}, r.bound) {
		return false
	}
	version := l.applyCommits(write.Key, at, l.state.Get(write.Key, at))
	// The horizon rises concurrently, so it is checked after the read.
	if write.Accepts(version) || at <= l.state.GetHorizons().History {
		return false
	}
	l.rejectPrepare(r, prepare, makeFailedCondition(write.Key, version, at))
	return true
}

// checkAdd is locktable.Table.CheckAdd with every commit that is known. Unless it accepts write, it asks for the other outcomes.
func (l *Leaseholder) checkAdd(r *request, write *kv.Write) (locktable.AddResult, *locktable.Owner) {
	result, blocker := l.locks.CheckAdd(r.Owner, write)
	if blocker == nil {
		return result, nil
	}
	l.locks.CollectUndecided(r.Owner, write.Key)
	for l.askCoordinators(r, blocker, false) {
		result, blocker = l.locks.CheckAdd(r.Owner, write)
	}
	return result, blocker
}

// refuseAdd declines, rejects or blocks a Prepare whose write got result and blocker from checkAdd.
func (l *Leaseholder) refuseAdd(r *request, prepare *wire.Prepare, write *kv.Write, result locktable.AddResult, blocker *locktable.Owner) {
	if l.declineAdd(r, prepare, write) {
		return
	}
	waited, isBlockerStaged := l.Context.Now-r.arrivedAt, l.findParticipant(blocker.Transaction.ID).isStaged
	if result == locktable.AddRejected {
		// Without a snapshot from declineAdd, the coordinator reads a later one, in which the add may succeed.
		if isBlockerStaged && !prepare.IsUnstaged && waited < openBatchDelay {
			l.blockBriefly(r, blocker, write.Key)
		} else {
			l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareConditionFailed, Key: write.Key})
		}
		return
	}
	switch {
	case l.rejectCertainConflict(r, prepare, write.Key):
	case l.isStalledQueueFull(r, write.Key):
		l.Context.Metrics.Count(metrics.RequestShed)
		l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareQueueFull, Key: write.Key})
	case waited > openBatchDelay || (isBlockerStaged && waited >= batchDelay) || l.locks.IsInBatch(&r.Waiter, write.Key):
		l.block(r, l.locks.JoinBatch(&r.Waiter, write.Key, r.evaluatedAt), write.Key, locktable.ModeBound)
	default:
		l.block(r, blocker, write.Key, locktable.ModeAdd)
	}
}

// isStalledQueueFull reports whether a new undecided add must not wait. The limit is far below that
// of isQueueFull, because a queued transfer is staged, and so blocks the readers of its other keys.
func (l *Leaseholder) isStalledQueueFull(r *request, key []byte) bool {
	return !r.hasWaited && l.locks.CountClaims(key, locktable.ModeBound)+l.locks.CountClaims(key, locktable.ModeAdd) >= maxStalledQueueLength &&
		l.locks.FindStalledHolder(r.Owner, key, locktable.ModeBound, r.evaluatedAt.Add(-locktable.StalledLockAge)) != nil
}
