package simulation

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAbandonmentSeedsKeepEveryGuarantee(t *testing.T) {
	const stride = 4
	trace := openTrace(t)
	var seedWithDeletionsCount atomic.Int64
	runScenario := func(seed uint64, retainsFeed bool) {
		s := generateScenario(seed)
		s.abandonsEveryDeadNode = true
		s.rounds, s.roundDuration = []dataLoss{dataLossDeath, dataLossNone}, min(s.roundDuration, 3*time.Second)
		s.config.Settings.RepairDelay = 3 * time.Second
		if retainsFeed {
			s.feedMode, s.config.Settings.ChangeRetention = feedRetained, time.Hour
		}
		result, err := s.runWith(trace, (*run).executeAndCheck)
		if err != nil {
			t.Errorf("seed=%d retains_feed=%t: %v", seed, retainsFeed, err)
		}
		if result.Counts["fault.node_abandoned"] > 0 && result.Counts["fault.span_deletion"] > 0 {
			seedWithDeletionsCount.Add(1)
		}
	}
	runSeeds(stride, func(seed uint64) {
		// Only a retained feed has deletions. The seed's own mode covers a feed that is off or expires.
		runScenario(seed, true)
		if generateScenario(seed).feedMode != feedRetained {
			runScenario(seed, false)
		}
	})
	t.Logf("seed_count=%d had an abandonment and deletions", seedWithDeletionsCount.Load())
	if *singleSeed == 0 && *firstSeed == 1 && *seedCount >= defaultSeedCount && seedWithDeletionsCount.Load() == 0 {
		t.Error("no seed had an abandonment and deletions")
	}
}
