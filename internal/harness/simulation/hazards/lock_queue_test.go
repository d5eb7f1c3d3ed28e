package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestExcessAddsThatWaitOnABoundAreRefusedEarly(t *testing.T) {
	const maxLatency = 1500 * time.Millisecond
	s := startScript(t)
	s.commitBatch(makePut(alice, "2"), makePut(bob, "2"))
	forth := s.startStream(makeBatchStream("forth", 2900*time.Microsecond, makeTransfer(1)...))
	back := s.startStream(makeBatchStream("back", 3100*time.Microsecond, makeTransfer(-1)...))
	for end := s.cluster.Now() + 2*maxLatency; s.cluster.Now() < end; {
		read := s.submitGet(alice, bob)
		read.awaitSuccess()
		requireBelow(s, "read_latency", read.Completed-read.Submitted, maxLatency)
	}
	s.stopStreams(maxLatency, forth, back)
	requireEqual(s, "has_refusals", forth.failures[parakvv1.ErrorReason_ERROR_REASON_OVERLOADED] > 0, true)
	requireEqual(s, "timeout_count", forth.failures[reasonUnavailable]+back.failures[reasonUnavailable], 0)
}

func TestWaitingRequestsOfAFailedCoordinatorTakeNoLock(t *testing.T) {
	for name, step := range map[string]loadStep{"put": makeWriteStep(makePut(bob, "1")), "get for update": makeGetStep(true, bob)} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restarts=", restarts), func(t *testing.T) {
				s := startScript(t)
				for range 30 {
					step(s.beginTransaction(s.coordinator, alice))
					s.runFor(time.Millisecond)
				}
				if crashHosts(s.coordinator); restarts {
					s.coordinator.Restart()
				}
				put := s.submitBatch(s.rival, makePut(bob, "2"))
				put.requireCommit()
				requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
			})
		}
	}
}
