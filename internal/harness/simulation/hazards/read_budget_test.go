package hazards

import (
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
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

func TestLeaseholderDefersABurstOfLargeReadsAndShedsNone(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(alice, largestValue))
	leader, _, _ := s.getInitialMembers(alice)
	requireEqual(s, "shed_count", s.countShedGets(s.submitGets(leader, 140, 140, alice)), 0)
}

// With undeferredPieceBytes, a batch reaches its limit before any read is deferred.
const undeferredPieceBytes = 32 << 20

func TestLeaseholderShedsReadsPastTheBytesOfOneBatch(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: undeferredPieceBytes})
	s.commitBatch(makePut(alice, largestValue))
	leader, _, _ := s.getInitialMembers(alice)
	requireEqual(s, "shed_count", s.countShedGets(s.submitGets(leader, 140, 140, alice)), 0)
	// The coordinator has repeated the reads that the leaseholder shed.
	s.requireEventCount("request_shed", 140-128)
	s.requireEventCount("large_read_queued", 140-128)
	requireEqual(s, "shed_count", s.countShedGets(s.submitGets(leader, 1, 1, alice)), 0)
}

func TestCoordinatorShedsLargeReadsWhileTheyWaitForAnotherGroup(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(alice, largestValue))
	coordinator, _, _ := s.getInitialMembers(alice)
	first, second, third := s.getInitialMembers(bob)
	s.blockLinks([]*simulation.Host{first, second, third}, []*simulation.Host{coordinator})
	calls := s.submitGets(coordinator, 140, 10, alice, bob)
	small := s.submitGets(coordinator, 1, 1, audit)[0]
	s.healFaults()
	requireEqual(s, "error of a small read", small.Response.GetError(), nil)
	requireEqual(s, "shed_count", s.countShedGets(calls), 140-127)
	requireEqual(s, "shed_count", s.countShedGets(s.submitGets(coordinator, 10, 10, alice, bob)), 0)
}

// A scan's own window can spend the budget, so an error would repeat at each retry.
func TestShedScanEndsItsPageEarly(t *testing.T) {
	cluster, err := simulation.NewCluster(simulation.Config{SplitKeys: []string{bob}, GroupCount: 1, PieceBytes: undeferredPieceBytes})
	s := &script{T: t, cluster: cluster}
	s.requireSuccess(err)
	defer cluster.Close()
	s.waitUntilConverged()
	s.coordinator, _, _ = s.getInitialMembers(alice)
	s.rival, s.observer = s.coordinator, s.coordinator
	s.commitBatch(makePut(alice, "1"), makePut(bob, "2"), makePut(carol, largestValue))
	s.waitUntilConverged()
	scan := &parakvv1.ScanRequest{ReadTimestamp: uint64(s.observer.GetNode().ReadClusterTime())}
	for _, expected := range []string{alice, "bob carol"} {
		call := s.observer.Submit(&parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: scan}})
		if scan.PageToken == nil {
			// These reads run between the scan's first and second range.
			for range 130 {
				s.submitGetAt(hlc.Timestamp(scan.ReadTimestamp), carol)
			}
		}
		response, err := cluster.AwaitResponse(call)
		s.requireSuccess(err)
		var keys []string
		for _, row := range response.GetScan().GetRows() {
			keys = append(keys, string(row.Key))
		}
		requireEqual(s, "keys", strings.Join(keys, " "), expected)
		scan.PageToken = response.GetScan().NextPageToken
	}
}
