package pacing

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestOnlyABusySenderWaitsForTheNextInterval(t *testing.T) {
	const clockOffset = 70 * time.Microsecond
	var pacer Pacer
	now := time.Second
	for _, phase := range []struct {
		gap    time.Duration
		isBusy bool
	}{{minIdleGap, false}, {333 * time.Microsecond, true}, {2 * minIdleGap, false}} {
		var dueAt time.Duration
		for range 100 {
			now += phase.gap
			dueAt = pacer.ScheduleBatch(now, now+clockOffset, minInterval)
		}
		isAligned := (dueAt+clockOffset)%minInterval == 0 && dueAt > now && dueAt <= now+minInterval
		if (phase.isBusy && !isAligned) || (!phase.isBusy && dueAt != now) {
			t.Errorf("gap=%v: a batch that began at %v is due at %v", phase.gap, now, dueAt)
		}
	}
}

func TestGroupsOfABusyLoopProposeTogether(t *testing.T) {
	const interval = 2 * time.Millisecond
	thread := Thread{Controller: Controller{interval: interval}}
	now := time.Second
	if dueAt := thread.ScheduleEntry(now); dueAt != now {
		t.Errorf("an idle loop proposes at %v, expected %v", dueAt, now)
	}
	dueTimes := map[time.Duration]bool{}
	for end := now + 100*interval; now < end; now += interval / 100 {
		dueAt := thread.ScheduleEntry(now)
		if dueTimes[dueAt] = true; dueAt < now || dueAt > now+interval {
			t.Fatalf("a command that arrives at %v is proposed at %v", now, dueAt)
		}
	}
	if limit := 100 + 2*burstCount; len(dueTimes) > limit {
		t.Errorf("proposal_count=%d exceeds %d", len(dueTimes), limit)
	}
}

// startBusyThread returns a thread with a long interval, and the start of an interval.
func startBusyThread(interval time.Duration) (*Thread, time.Duration) {
	thread, now := &Thread{Controller: Controller{interval: interval}}, time.Second
	for range 4 * burstCount {
		for sender := range kv.NodeID(3) {
			thread.ObserveBatch(now, sender, now)
		}
		now += interval
	}
	return thread, now
}

func TestEntryIsDueWhenTheLastBatchArrives(t *testing.T) {
	const interval = 4 * time.Millisecond
	thread, start := startBusyThread(interval)
	// Two batches of one sender count once, and one from an earlier interval not at all.
	for index, batch := range []struct {
		sender     kv.NodeID
		sharedTime time.Duration
	}{{0, start}, {0, start}, {2, start - interval}, {1, start + interval/8}} {
		now := start + time.Duration(index)
		thread.ObserveBatch(now, batch.sender, batch.sharedTime)
		if dueAt := thread.ScheduleEntry(now); dueAt != start+interval/2 || thread.HasAllBatches(now) {
			t.Fatalf("after batch_index=%d the entry is due at %v, expected %v", index, dueAt, start+interval/2)
		}
	}
	now := start + interval/4
	thread.ObserveBatch(now, 2, start)
	if dueAt := thread.ScheduleEntry(now); dueAt != now || !thread.HasAllBatches(now) {
		t.Fatalf("after the last batch the entry is due at %v, expected %v", dueAt, now)
	}
}

func TestCommandBetweenBatchesKeepsThePhaseOfEntries(t *testing.T) {
	const interval = 4 * time.Millisecond
	for offset := interval / 2; offset < interval; offset += interval / 10 {
		thread, start := startBusyThread(interval)
		if dueAt := thread.ScheduleEntry(start - interval + offset); dueAt != start+interval/2 {
			t.Errorf("a command at offset=%v is due at %v, expected the next batches' timeout at %v", offset, dueAt, start+interval/2)
		}
	}
}

func TestResultWaitsOnlyForAnExpectedBatchOfALongInterval(t *testing.T) {
	const millisecond, batchSentAt = time.Millisecond, time.Second
	for _, link := range []struct{ interval, batchAge, expectedDueAt time.Duration }{
		{4 * millisecond, millisecond, 0},
		{8 * millisecond, millisecond, batchSentAt + 9*millisecond},
		{32 * millisecond, 33 * millisecond, batchSentAt + 36*millisecond},
		{32 * millisecond, 36 * millisecond, 0},
	} {
		thread := Thread{Controller: Controller{interval: link.interval}}
		if dueAt := thread.ScheduleResult(batchSentAt+link.batchAge, batchSentAt); dueAt != link.expectedDueAt {
			t.Errorf("link=%+v: due_at=%v", link, dueAt)
		}
	}
}

func TestLoopsMergeForALongIntervalAndSplitForTheirLoad(t *testing.T) {
	var policy MergePolicy
	var now time.Duration
	isMerged := false
	for _, phase := range []struct {
		busyPercent                      time.Duration
		hasLongInterval, isMergeExpected bool
	}{{10, false, false}, {60, true, false}, {50, true, true}, {75, true, true}, {0, false, true}, {85, true, false}} {
		if now += mergeInterval; !policy.IsDue(now) {
			t.Fatalf("no decision is due at %v", now)
		}
		if isMerged = policy.DecideMerge(now, mergeInterval*phase.busyPercent/100, phase.hasLongInterval, isMerged); isMerged != phase.isMergeExpected {
			t.Errorf("phase=%+v: is_merged=%t", phase, isMerged)
		}
	}
}

func TestOnlyLastingExcessOfRoundsIsStandingQueueing(t *testing.T) {
	const fastest, slow = 40 * time.Millisecond, 340 * time.Millisecond
	var meter Controller
	now := time.Second
	for index, phase := range []struct{ roundTime, expected time.Duration }{
		{fastest, 0}, {slow, 0}, {slow, 0}, {fastest, 0}, {slow, 0}, {slow, 0}, {slow, slow - fastest}, {0, slow - fastest}, {0, slow - fastest}, {0, slow - fastest}, {0, 0},
	} {
		if now += measurementInterval; phase.roundTime > 0 {
			meter.ObserveRound(phase.roundTime)
		}
		if meter.UpdateInterval(now); meter.GetStandingQueueing() != phase.expected {
			t.Errorf("measurement %d: standing_queueing=%v, expected %v", index, meter.GetStandingQueueing(), phase.expected)
		}
	}
}
