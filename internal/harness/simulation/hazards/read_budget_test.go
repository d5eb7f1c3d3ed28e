package hazards

import (
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

var largestValue = strings.Repeat("v", parakvv1.MaxValueBytes)

// submitGets sends callCount reads of keys, pausing after every burstSize of them.
func (s *script) submitGets(host *simulation.Host, callCount, burstSize int, keys ...string) (calls []*simulation.Call) {
	get := &parakvv1.GetRequest{}
	for _, key := range keys {
		get.Keys = append(get.Keys, []byte(key))
	}
	for len(calls) < callCount {
		if calls = append(calls, host.Submit(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: get}})); len(calls)%burstSize == 0 {
			s.runFor(quietPeriod / 100)
		}
	}
	return calls
}

// countShedGets requires the large value as the first row of every other response.
func (s *script) countShedGets(calls []*simulation.Call) (shedCount int) {
	s.Helper()
	for _, call := range calls {
		response, err := s.cluster.AwaitResponse(call)
		s.requireSuccess(err)
		if response.GetError().GetReason() == parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
			shedCount++
		} else if rows := response.GetGet().GetRows(); len(rows) == 0 || string(rows[0].Value) != largestValue {
			s.Fatalf("error=%v row_count=%d, expected the large value", response.GetError(), len(rows))
		}
		call.Response = nil
	}
	return shedCount
}

func TestBurstOfLargeReadsIsQueuedAndNoneIsShed(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(alice, largestValue))
	leader, _, _ := s.getInitialMembers(alice)
	requireEqual(s, "shed_count", s.countShedGets(s.submitGets(leader, 140, 140, alice)), 0)
}

func TestLargeReadsThatWaitForAnotherGroupHoldBoundedMemoryAndAreNotDiscarded(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(alice, largestValue))
	coordinator, _, _ := s.getInitialMembers(alice)
	first, second, third := s.getInitialMembers(bob)
	s.blockLinks([]*simulation.Host{first, second, third}, []*simulation.Host{coordinator})
	initialBytes := s.countEvents("call_bytes")
	calls := s.submitGets(coordinator, 300, 100, alice, bob)
	small := s.submitGets(coordinator, 1, 1, audit)[0]
	requireBelow(s, "read_bytes", s.countEvents("call_bytes")-initialBytes, 128<<20)
	s.healFaults()
	requireEqual(s, "error of a small read", small.Response.GetError(), nil)
	requireEqual(s, "shed_count", s.countShedGets(calls), 0)
}
