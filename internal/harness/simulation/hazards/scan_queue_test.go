package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestQueueOfScansForUpdateRefusesNoScanOfADisjointSpan(t *testing.T) {
	s := startScript(t)
	startScans := func(name, prefix string, interval, timeout time.Duration) *requestStream {
		return s.startStream(&requestStream{name: name, interval: interval, timeout: timeout, listSteps: func(uniqueKey string, _ bool) []loadStep {
			return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix), ForUpdate: true}), makeCommitStep(makePut(prefix+"/"+uniqueKey, ""))}
		}})
	}
	busy := startScans("busy", bob+"/busy", 5*time.Millisecond, 4*time.Second)
	first := startScans("first", bob+"/other", 100*time.Millisecond, time.Second)
	second := startScans("second", bob+"/other", 100*time.Millisecond, time.Second)
	s.runFor(2 * time.Second)
	s.stopStreams(busy.timeout, busy, first, second)
	requireEqual(s, "failure_reason_count", len(first.failures)+len(second.failures), 0)
}
