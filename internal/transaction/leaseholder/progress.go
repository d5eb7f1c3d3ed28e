package leaseholder

import (
	"bytes"
	"cmp"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// A lock is resolved two or more rounds of consensus after its transaction has committed, and an open
// transaction may hold it for seconds. A read waits for neither: it asks the coordinator.

// maxMarkedLockCount bounds the cost of reading a write out of its transaction's locks.
// A read waits for the resolution of a larger transaction.
const maxMarkedLockCount = 64

// progress is what the leaseholder has asked and learned about a transaction's outcome.
type progress struct {
	// commitTimestamp is set once the commit is certain, whichever entries are lost.
	commitTimestamp hlc.Timestamp
	// raiseRequestedAt is zero unless a Push with a ReadTimestamp awaits its response. raiseAwaitedSince is that of the first such Push.
	raiseRequestedAt, raiseAwaitedSince time.Duration
	// nextReadWoundAt spaces the wounds of reads outside transactions, and nextStagedWoundAt those with WoundsOnlyIfStaged.
	nextReadWoundAt, nextStagedWoundAt time.Duration
	unappliedLockCount                 int32
	// isStaged is set once a Prepare has shown that the transaction is no longer open.
	isStaged, isOutcomeRequested, isResolutionRequested bool
	// hasBlockedAdds is set once the coordinator was told so, and hasWaivedStamps by its wire.Progress.
	hasBlockedAdds, hasWaivedStamps bool
}

// HandleProgress lets the reads pass that waited for the transaction.
func (l *Leaseholder) HandleProgress(message *wire.Progress) {
	p := l.findParticipant(message.ID)
	if p == nil {
		return
	}
	switch p.contactAt = l.Context.Now; {
	case message.IsCommitted:
		l.learnCommit(p, message.Timestamp)
		l.markCommitted(p)
	case message.HasWaivedStamps:
		p.hasWaivedStamps = true
		l.locks.WakeWaiters(&p.Owner)
	case message.GetLimitStatus() != wire.LimitUnknown:
		p.limitStatus = max(p.limitStatus, message.GetLimitStatus())
	case message.Timestamp != 0:
		p.raiseRequestedAt, p.raiseAwaitedSince = 0, 0
		l.locks.RaiseCommitTimestamp(&p.Owner, message.Timestamp)
	}
	l.locks.RetryWoken()
}

// learnCommit advances the clock, so that the next lock on the transaction's keys is timestamped above the commit.
func (l *Leaseholder) learnCommit(p *participant, commitTimestamp hlc.Timestamp) {
	l.Context.Clock.Observe(commitTimestamp)
	if p.commitTimestamp = commitTimestamp; p.HasWaiters() && !l.markCommitted(p) {
		l.locks.WakeWaiters(&p.Owner) // A writer may have waited for the proposal of the release.
	}
}

// markCommitted reports whether it has let requests pass any further lock of p.
func (l *Leaseholder) markCommitted(p *participant) bool {
	return p.commitTimestamp != 0 && p.unappliedLockCount == 0 && p.CountLocks() <= maxMarkedLockCount && l.locks.MarkCommitted(&p.Owner, p.commitTimestamp)
}

// findLockBlocker is locktable.Table.FindLockBlocker with every commit that is known, followed by FindClaimBlocker.
func (l *Leaseholder) findLockBlocker(r *request, key []byte, mode locktable.Mode, now hlc.Timestamp) *locktable.Owner {
	for {
		blocker := l.locks.FindLockBlocker(r.Owner, key, mode)
		if blocker == nil {
			return l.locks.FindClaimBlocker(&r.Waiter, key, mode, now)
		}
		if mode != locktable.ModeExclusive || !l.markCommitted(l.findParticipant(blocker.Transaction.ID)) {
			return blocker
		}
	}
}

// askCoordinators asks about blocker, which may be nil, and about the other locks that the read has
// met. It reports whether any was already known to be committed, so the read may no longer be blocked.
func (l *Leaseholder) askCoordinators(r *request, blocker *locktable.Owner, needsResolution bool) (hasProgress bool) {
	if blocker == nil {
		return false
	}
	for _, owner := range append(l.locks.TakeAwaited(), blocker) {
		if p := l.findParticipant(owner.Transaction.ID); l.markCommitted(p) {
			hasProgress = true
		} else {
			l.askCoordinator(r, p, needsResolution)
		}
	}
	return hasProgress
}

// makeBlockerVisitor returns what a blocked read of a transaction does with each of its blockers, or nil.
func (l *Leaseholder) makeBlockerVisitor(r *request) func(holder *locktable.Owner, key []byte) {
	if r.Owner != nil && r.PassesOpenWriters {
		return func(holder *locktable.Owner, key []byte) {
			l.askCoordinator(r, l.findParticipant(holder.Transaction.ID), false)
			l.woundHolder(r, holder, key)
		}
	} else if r.mustWoundAll() {
		return l.startWounds(r)
	}
	return nil
}

// askCoordinator sends one message for all reads that wait for p. A read within a transaction
// does not pass an open writer, with which it would then conflict.
func (l *Leaseholder) askCoordinator(r *request, p *participant, needsResolution bool) {
	if p.resolving {
		return
	}
	push := wire.Push{ID: p.Transaction.ID, IsAwaited: true, NeedsResolution: needsResolution || p.CountLocks() > maxMarkedLockCount}
	if r.PassesOpenWriters && !p.isStaged && p.commitTimestamp == 0 && (p.raiseRequestedAt == 0 || l.Context.Now-p.raiseRequestedAt >= retryInterval) {
		// Every read with a bound up to this timestamp has begun before the coordinator responds.
		push.ReadTimestamp, p.raiseRequestedAt = r.evaluatedAt, l.Context.Now
		p.raiseAwaitedSince = cmp.Or(p.raiseAwaitedSince, l.Context.Now)
	} else if (p.isOutcomeRequested || p.commitTimestamp != 0) && (p.isResolutionRequested || !push.NeedsResolution) {
		return
	}
	p.isOutcomeRequested = p.isOutcomeRequested || push.ReadTimestamp == 0
	p.isResolutionRequested = p.isResolutionRequested || push.NeedsResolution
	l.Context.Metrics.Count(metrics.OutcomeRequested)
	l.sendToCoordinator(p, push)
}

// woundStalledBlockers reports all old locks on the keys of a blocked read outside a transaction to their coordinators, which abort
// the commits that wait for another lock. The first read in a key's queue does so for the others too, so it ignores its bound.
func (l *Leaseholder) woundStalledBlockers(r *request) {
	now := l.Context.Now
	if r.IsQueued() || now-max(r.arrivedAt, r.woundedStalledAt) < retryInterval {
		return
	}
	r.woundedStalledAt = now
	switch body := r.body.(type) {
	case *wire.Read:
		l.locks.VisitKeyBlockers(nil, body.Keys, hlc.MaxTimestamp, l.woundIfStalled)
	case *wire.Validate:
		l.locks.VisitReadBlockers(nil, body.Spans, r.bound, l.woundIfStalled)
	case *wire.ReadClock:
		if body.Bound != wire.BoundWithoutWounds {
			l.locks.VisitReadBlockers(nil, body.Spans, r.bound, l.woundIfStalled)
		}
	}
}

// woundStalledScanBlockers is woundStalledBlockers for all blocked scans, in one pass over the locks. It
// includes the ranges that they have not reached, because each later window of ranges would wait again.
func (l *Leaseholder) woundStalledScanBlockers() {
	now := l.Context.Now
	if now < l.nextScanWoundAt {
		return
	}
	var spans []kv.Span
	for _, r := range l.waiting {
		if scan, isScan := r.body.(*wire.Scan); isScan && r.Owner == nil && r.GetBlocker() != nil && now-r.arrivedAt >= retryInterval {
			spans = append(spans, scan.RemainingSpan)
		}
	}
	if len(spans) > 0 {
		l.nextScanWoundAt = now + retryInterval
		l.locks.VisitReadBlockers(nil, kv.MergeSpans(spans), hlc.MaxTimestamp, l.woundIfStalled)
	}
}

func (l *Leaseholder) woundIfStalled(holder *locktable.Owner, key []byte) {
	now := l.Context.Now
	if p := l.findParticipant(holder.Transaction.ID); !p.resolving && now-p.since >= locktable.StalledLockAge && now >= p.nextReadWoundAt {
		p.nextReadWoundAt = now + retryInterval
		l.sendToCoordinator(p, wire.Push{ID: p.Transaction.ID, IsAwaited: true, WoundKey: bytes.Clone(key)})
	}
}

// applyCommits returns the version of key at a timestamp, given its resolved version then.
func (l *Leaseholder) applyCommits(key []byte, at hlc.Timestamp, version kv.Version) kv.Version {
	commits := l.locks.ListCommits(key, at)
	if len(commits) == 0 {
		return version
	}
	// The commits of a key are either all adds, or all follow its resolved versions.
	timestamp := max(version.Timestamp, commits[len(commits)-1].Timestamp)
	if commits[0].Writer == nil {
		sum, _ := version.ReadInteger()
		for index := range commits {
			sum = sum.Add(commits[index].Delta)
		}
		return kv.Version{Timestamp: timestamp, Exists: true, Value: sum.AppendDecimal(nil)}
	}
	for _, commit := range commits {
		if write := l.state.FindWrite(commit.Writer.Transaction.ID, key); write.Effect != kv.EffectNone {
			version = write.Apply(version)
			version.Timestamp = commit.Timestamp
		}
	}
	return version
}
