package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestLocksThatAreOldBecauseOfSlowDisksStarveNoWriter(t *testing.T) {
	const syncDelay, interval = 200 * time.Millisecond, 20 * time.Millisecond
	for _, stream := range []*requestStream{
		makeBatchStream("add", interval, makeAdd(euroFees, 1)),
		makeBatchStream("condition", interval, makeCheckExists(euroFees)),
		{name: "scan", interval: interval, listSteps: func(uniqueKey string, _ bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}), makeCommitStep(makePut(uniqueKey, ""))}
		}},
	} {
		t.Run(stream.name, func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut(euroFees, "0"))
			for _, host := range s.cluster.Hosts {
				host.SyncDelay = syncDelay
			}
			s.startStream(stream)
			s.runFor(15 * syncDelay)
			put := s.submitBatch(s.coordinator, makePut(alice, "0"), makePut(euroFees, "0"))
			s.runFor(syncDelay)
			read := s.submitGet(alice) // It must not abort the put.
			put.requireCommit()
			requireBelow(s, "latency", put.Completed-put.Submitted, 20*syncDelay)
			read.awaitSuccess()
			s.stopStreams(30*syncDelay, stream)
		})
	}
}
