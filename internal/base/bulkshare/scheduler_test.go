package bulkshare

import (
	"testing"
	"time"
)

// measureSharePercent runs tasks of 100 µs in class for a second, beside commitRate commits per second.
func measureSharePercent(class Class, commitRate int) int {
	const taskCost, batchInterval = 100 * time.Microsecond, 10 * time.Microsecond
	var s Scheduler
	var now, workTime time.Duration
	var task func()
	task = func() {
		if now >= time.Second {
			workTime += taskCost
		}
		now += taskCost
		s.AddTask(class, task)
	}
	s.AddTask(class, task)
	for commitCount := 0; now < 2*time.Second; now += batchInterval {
		for ; commitCount < int(now*time.Duration(commitRate)/time.Second); commitCount++ {
			s.CountCommit(now)
		}
		s.RunTasks(now, func() time.Duration { return now })
	}
	return int(100 * workTime / time.Second)
}

func TestShareFollowsTheRateOfCommits(t *testing.T) {
	for _, test := range []struct {
		class                              Class
		commitRate, minPercent, maxPercent int
	}{
		{Background, 0, 90, 100},
		{Background, 500, 90, 100},
		{Background, 1250, 22, 27},
		{Background, 50_000, 5, 6},
		{Maintenance, 50_000, 22, 27},
		{Foreground, 50_000, 90, 100},
	} {
		if percent := measureSharePercent(test.class, test.commitRate); percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("share_percent=%d for %+v", percent, test)
		}
	}
}

func TestFactorOfAPeerExpiresAndPassesOneMoreLink(t *testing.T) {
	var s Scheduler
	s.ObserveReport(time.Second, Report{OwnFactor: 3, PeerFactor: 200})
	s.ObserveReport(time.Second, Report{})
	if factor, report := s.GetPauseFactor(time.Second), s.MakeReport(time.Second); factor != MaxPauseFactor || report != (Report{PeerFactor: 3}) {
		t.Errorf("factor=%d and report=%+v, expected %d and only a PeerFactor of 3", factor, report, MaxPauseFactor)
	}
	if size := s.ShrinkUnit(time.Second, 1024, 8); size != 128 {
		t.Errorf("unit_size=%d beside commits, expected 128", size)
	}
	if size := s.ShrinkUnit(time.Second+factorLifetime, 1024, 8); size != 1024 {
		t.Errorf("unit_size=%d after the report has expired, expected 1024", size)
	}
}
