package hazards

import (
	"math/rand/v2"
	"testing"
	"time"
)

func makeUnrelatedLoad(ratePerSecond int) loadKind {
	return loadKind{"unrelated", ratePerSecond, func(random *rand.Rand, _ int) []loadStep {
		return []loadStep{makeCommitStep(makePut(drawKey(random, "unrelated", 1<<30), "1"), makeAdd(alice, 1))}
	}}
}

func TestExcessOfConflictingTransactionsWaitsWithoutLocksAndDelaysNoOtherKey(t *testing.T) {
	s := startLoadScript(t)
	load := s.newOpenLoad(makePutLoad(400), makeUnrelatedLoad(100))
	load.generateFor(2 * time.Second)
	initialAbortedCount, initialCommittedCount := s.countEvents("transaction_aborted"), s.countEvents("transaction_committed")
	requests := load.generateFor(2 * time.Second)
	requireBelow(s, "aborted_count", s.countEvents("transaction_aborted")-initialAbortedCount, s.countEvents("transaction_committed")-initialCommittedCount)
	load.finishRequests()
	for _, request := range requests {
		if request.kind.name == "unrelated" {
			requireBelow(s, "latency", request.endedAt-request.startedAt, 100*time.Millisecond)
		}
	}
}

// Each transaction holds a lock in another group while it waits for the hot key.
func TestQueueOfAHotKeyStartsNoConflictLimit(t *testing.T) {
	s := startLoadScript(t)
	load := s.newOpenLoad(loadKind{"hot", 150, func(random *rand.Rand, _ int) []loadStep {
		_, puts := drawAccounts(random, 1)
		return []loadStep{makeCommitStep(append(puts, makePut(bob, "1"))...)}
	}})
	requests := load.generateFor(2 * time.Second)
	load.finishRequests()
	median, _ := measureRequests(requests, "hot")
	requireBelow(s, "min_median", quietPeriod, median)
	s.requireEventCount("transaction_queued", 0)
}
