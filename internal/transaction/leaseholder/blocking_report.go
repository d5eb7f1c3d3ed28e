package leaseholder

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// reportBlockers tells the coordinators of the open transactions that r waits for, whatever their priority, so that they
// can enforce the blocking limit. It covers every lock that r needs. Otherwise the limits of their holders would run in turn.
func (l *Leaseholder) reportBlockers(r *request) {
	if r.hasResponse || r.PassesOpenWriters || r.IsQueued() || r.GetBlocker() == nil {
		return
	}
	l.reportBlocker(r.GetBlocker(), r.blockedKey)
	if l.Context.Now-max(r.arrivedAt, r.reportedAllAt) < retryInterval {
		return
	}
	r.reportedAllAt = l.Context.Now
	report := func(holder *locktable.Owner, key []byte) {
		if holder != r.Owner {
			l.reportBlocker(holder, key)
		}
	}
	switch body := r.body.(type) {
	case *wire.Scan:
		l.locks.VisitReadBlockers(r.Owner, []kv.Span{body.Span}, r.bound, report)
	case *wire.Validate:
		l.locks.VisitReadBlockers(r.Owner, body.Spans, body.To, report)
	case *wire.Read:
		if body.Reserve {
			l.visitConflictingHolders(r, report)
		} else {
			l.locks.VisitKeyBlockers(r.Owner, body.Keys, hlc.MaxTimestamp, report)
		}
	default:
		l.visitConflictingHolders(r, report)
	}
}

// reportLargeHolders reports the transactions whose locks have at least the mean size of those that left no space for refused.
func (l *Leaseholder) reportLargeHolders(refused *participant) {
	if l.Context.Now < l.nextSpaceReportAt {
		return
	}
	l.nextSpaceReportAt = l.Context.Now + pacing.SweepInterval
	minLockBytes := max((l.lockBytes-refused.lockBytes)/len(l.participantOrder), 1)
	for _, holder := range l.participantOrder {
		if holder.participant == refused || holder.lockBytes < minLockBytes {
			continue
		}
		for key := range holder.IterateKeys() {
			l.reportBlocker(&holder.Owner, key)
			break
		}
	}
}

// reportBlocker sends nothing about a transaction that is known to be committing or is younger
// than the report interval, so ordinary contention costs no message.
func (l *Leaseholder) reportBlocker(holder *locktable.Owner, key []byte) {
	p := l.findParticipant(holder.Transaction.ID)
	if p.isStaged || p.resolving || p.CountLocks() == 0 || l.Context.Now-max(p.since, p.reportedAt) < pacing.BlockingReportInterval {
		return
	}
	if p.reportedAt == 0 || l.Context.Now-p.reportedAt > pacing.MaxBlockingReportGap {
		p.firstReportedAt, p.inheritedQueue = l.Context.Now, l.findHungQueue(p, key)
	}
	p.reportedAt, p.reportedKey = l.Context.Now, bytes.Clone(key)
	report := wire.Push{ID: p.Transaction.ID, BlockedKey: p.reportedKey}
	report.SetIdleLimit(p.inheritedQueue.idleLimit)
	report.RequestLimitStatus()
	l.sendToCoordinator(p, report)
}
