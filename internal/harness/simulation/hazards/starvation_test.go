package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// startOverlappingAdds keeps alice locked until stop is called, by transactions that
// each hold an add for holdTime.
func (s *script) startOverlappingAdds(holdTime time.Duration) (stop func()) {
	isStopped := false
	var startAdd func()
	startAdd = func() {
		if !isStopped {
			add := s.beginLongTransaction(s.rival, bob).submitWrites(makeAdd(alice, 1))
			s.cluster.Schedule(holdTime, func() { add.submitCommit() })
			s.cluster.Schedule(holdTime/5, startAdd)
		}
	}
	startAdd()
	return func() { isStopped = true }
}

func TestOverlappingLongAddsStarveNoRequest(t *testing.T) {
	const holdTime = 2500 * time.Millisecond
	for name, submit := range map[string]func(*script) call{
		"get":                func(s *script) call { return s.submitGet(alice, bob) },
		"get in transaction": func(s *script) call { return s.beginTransaction(s.coordinator, alice).submitGet(alice) },
		"scan":               func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{}) },
		"put":                func(s *script) call { return s.submitBatch(s.coordinator, makePut(alice, "5")).call },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			defer s.startOverlappingAdds(holdTime)()
			s.runFor(2 * holdTime)
			request := submit(s)
			request.awaitSuccess()
			requireBelow(s, "latency", request.Completed-request.Submitted, 2*holdTime+quietPeriod)
		})
	}
}

// The reads of carol abort each attempt that waits for an older add. A retry keeps its priority, so those adds run out.
func TestReadsThatAbortAWaitingCommitDoNotStarveIt(t *testing.T) {
	const holdTime, readInterval = 2500 * time.Millisecond, 50 * time.Millisecond
	s := startScript(t)
	defer s.startOverlappingAdds(holdTime)()
	s.runFor(2 * holdTime)
	put := s.startStream(makeBatchStream("put", time.Hour, makePut(alice, "0"), makePut(carol, "0")))
	for range 4 * holdTime / readInterval {
		s.submitGet(carol)
		s.runFor(readInterval)
	}
	s.stopStreams(holdTime+quietPeriod, put)
	requireEqual(s, "failure_count", len(put.failures), 0)
	s.requireEvent("transaction_wounded")
}
