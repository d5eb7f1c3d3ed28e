package leaseholder

import (
	"cmp"
	"maps"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The workers of a client often hang for one cause, each after it has got its lock. Their blocking limits would run in
// turn, at any number of coordinators. So each holder that blocks a key for its whole limit and is aborted there divides
// the time for which the next one may be idle. That applies only to the transactions that had begun when the first
// one ended, so it cannot outlast them. See journal/bugs/transactions/hung-transactions-block-a-key-in-turn.md.

const (
	idleLimitDivisor = 3
	minIdleLimit     = pacing.BlockingReportInterval
	// The first report of a holder follows its lock by up to reportDelay.
	reportDelay = 2 * pacing.BlockingReportInterval
)

// blockerState is what reportBlocker has sent about a participant.
type blockerState struct {
	// firstReportedAt and reportedAt bound the latest series of reports, of which the last one named reportedKey.
	firstReportedAt, reportedAt time.Duration
	reportedKey                 []byte
	// inheritedQueue is zero unless the participant was queued behind a hung holder.
	inheritedQueue hungQueue
	// limitStatus is the coordinator's response to those reports.
	limitStatus wire.LimitStatus
}

// hungQueue describes a key whose latest holders have reached their limits.
type hungQueue struct {
	// firstAbortAt and lastAbortAt are when the first and the last of them ended.
	firstAbortAt, lastAbortAt time.Duration
	// firstAbortTimestamp is firstAbortAt in cluster time.
	firstAbortTimestamp hlc.Timestamp
	// idleLimit is that of the next holder, or zero until the holders have blocked the key for a whole limit.
	idleLimit time.Duration
	// blockedTime is what holders with a shorter idle timeout have used of the current limit.
	blockedTime time.Duration
}

func (q hungQueue) hasExpired(now time.Duration) bool {
	return now-q.lastAbortAt > pacing.MaxBlockingReportGap
}

// findHungQueue returns the zero value unless p was queued behind a hung holder of key, or its first attempt
// had begun. The abort of that holder can fail the waiters of its connection, which return as retries.
func (l *Leaseholder) findHungQueue(p *participant, key []byte) hungQueue {
	queue := l.hungQueues[string(key)]
	isLater := p.since >= queue.firstAbortAt && p.Transaction.Priority >= queue.firstAbortTimestamp
	if isLater || queue.hasExpired(l.Context.Now) {
		return hungQueue{}
	}
	return queue
}

// recordAbortedBlocker precedes the release of the locks of a transaction that commits no write here.
// Only its coordinator knows why it ended. Without that response, as from an earlier release, the duration of the reports decides.
func (l *Leaseholder) recordAbortedBlocker(p *participant) {
	now, inherited := l.Context.Now, p.inheritedQueue
	if p.reportedAt == 0 || p.isStaged || p.limitStatus == wire.LimitNotReached || now-p.reportedAt > pacing.MaxBlockingReportGap {
		return
	}
	limit := cmp.Or(inherited.idleLimit, min(pacing.InitialBlockingLimit, l.Context.Directory.Settings.MaxBlockingTime))
	queue := inherited
	if queue.idleLimit == 0 {
		queue.firstAbortAt, queue.firstAbortTimestamp = now, l.Context.Clock.Peek()
	}
	queue.lastAbortAt = now
	queue.blockedTime += now - p.firstReportedAt
	if queue.blockedTime >= limit-reportDelay {
		queue.idleLimit, queue.blockedTime = max(limit/idleLimitDivisor, minIdleLimit), 0
	} else if stored := l.hungQueues[string(p.reportedKey)]; p.limitStatus != wire.LimitReached || (stored != inherited && !stored.hasExpired(now)) {
		return // The holder may not have hung, or the key has the queue of other holders.
	}
	if l.hungQueues == nil {
		l.hungQueues = map[string]hungQueue{}
	}
	l.hungQueues[string(p.reportedKey)] = queue
}

func (l *Leaseholder) expireHungQueues() {
	maps.DeleteFunc(l.hungQueues, func(_ string, queue hungQueue) bool { return queue.hasExpired(l.Context.Now) })
}
