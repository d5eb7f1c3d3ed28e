package commitbench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// consensusRound is R on the idle cluster, with the default time for which each of three runs keeps a loop busy.
const consensusRound = 2*zoneDelay + syncDelay + 300*time.Microsecond

// timedTransfer is the latency of one transfer, and its division into stages.
type timedTransfer struct {
	latency           time.Duration
	stageMicroseconds []uint32
}

// timeTransfers moves the leases of the first groupCount groups of one node back and forth. The arrivals do not depend on
// groupCount, so the result is indexed by the time of submission.
func timeTransfers(t *testing.T, groupCount int) map[time.Duration]timedTransfer {
	const (
		moveCount = 2
		// A leader takes a follower for current after one probe interval.
		transfersPerMove = 6_500
	)
	l := startWarmLedger(t, 20_000, defaultRate)
	source, target := l.hosts[3], l.hosts[4]
	var groups []kv.GroupID
	for _, group := range source.node.GetDirectory().Groups {
		if group.Replicas[0].Node() == source.id && len(groups) < groupCount {
			groups = append(groups, group.ID)
		}
	}
	if len(groups) != groupCount {
		t.Fatalf("node=%d leads group_count=%d, expected at least %d", source.id, len(groups), groupCount)
	}
	transfers := map[time.Duration]timedTransfer{}
	l.observeResponse = func(finished *transfer, response *parakvv1.CommitResponse) {
		transfers[finished.submittedAt] = timedTransfer{l.now - finished.submittedAt, slices.Clone(response.StageMicroseconds)}
	}
	for range moveCount {
		for _, group := range groups {
			source.node.TransferLease(group, target.id, func(err error) { testcheck.RequireNoError(t, err) })
		}
		l.submitTransfers(transfersPerMove, defaultRate)
		source, target = target, source
	}
	l.checkResults()
	return transfers
}

// formatMeanStages omits the stages below 50 µs.
func formatMeanStages(transfers []timedTransfer) string {
	var fields []string
	for stage := range transfers[0].stageMicroseconds {
		totalMicroseconds := 0
		for _, timed := range transfers {
			totalMicroseconds += int(timed.stageMicroseconds[stage])
		}
		if mean := time.Duration(totalMicroseconds/len(transfers)) * time.Microsecond; mean >= 50*time.Microsecond {
			fields = append(fields, fmt.Sprintf("%s=%v", strings.ToLower(strings.TrimPrefix(parakvv1.TraceStage(stage).String(), "TRACE_STAGE_")), mean))
		}
	}
	return strings.Join(fields, " ")
}

func TestPlannedLeaseMoveDelaysTransfersBriefly(t *testing.T) {
	const (
		maxDelay = 3 * consensusRound
		// A transfer is also up to this much faster or slower with the other leaseholder.
		maxPathDifference = consensusRound
		slowestCount      = 100
	)
	undisturbed := timeTransfers(t, 0)
	for _, groupCount := range []int{1, 2} {
		disturbed := timeTransfers(t, groupCount)
		getDelay := func(at time.Duration) time.Duration { return disturbed[at].latency - undisturbed[at].latency }
		delayed := slices.DeleteFunc(slices.Sorted(maps.Keys(disturbed)), func(at time.Duration) bool { return getDelay(at) <= maxPathDifference })
		slices.SortStableFunc(delayed, func(left, right time.Duration) int { return int(getDelay(right) - getDelay(left)) })
		if len(delayed) == 0 {
			t.Fatalf("group_count=%d: no transfer overlapped a move", groupCount)
		}
		var slowest []timedTransfer
		for _, at := range delayed[:min(slowestCount, len(delayed))] {
			slowest = append(slowest, disturbed[at])
		}
		longest := getDelay(delayed[0])
		t.Logf("group_count=%d delayed_count=%d max_delay=%v (%.1f R) delay of the %d slowest>=%v, with stages %s",
			groupCount, len(delayed), longest, float64(longest)/float64(consensusRound), len(slowest), getDelay(delayed[len(slowest)-1]), formatMeanStages(slowest))
		if longest > maxDelay {
			t.Errorf("group_count=%d: max_delay=%v, expected at most %v", groupCount, longest, maxDelay)
		}
	}
}
