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
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// consensusRound is R on the idle cluster, with the default time for which each of three runs keeps a loop busy.
const consensusRound = 2*zoneDelay + syncDelay + 300*time.Microsecond

// timedTransfer is the latency of one transfer, and its division into stages.
type timedTransfer struct {
	latency           time.Duration
	stageMicroseconds []uint32
}

// moveScenario moves all leases of the node with the busiest account away and back.
type moveScenario struct {
	name      string
	moveCount int
	// pause stops the loops of that node after the batch of events in which it starts to give up its leases.
	pause    time.Duration
	maxDelay time.Duration
}

// timeTransfers sends that node no client, like a leaseholder of a large cluster. The arrivals
// do not depend on scenario, so the result is indexed by the time of submission.
func timeTransfers(t *testing.T, scenario moveScenario) map[time.Duration]timedTransfer {
	const (
		periodCount = 4
		// A leader takes a follower for current after one probe interval.
		transfersPerPeriod = 6_500
	)
	l := startWarmLedger(t, 20_000, defaultRate)
	d := l.hosts[0].node.GetDirectory()
	replicas := d.Groups[d.FindGroup(appendKey(nil, 0, balanceRow))].Replicas
	preferred, other := l.hosts[replicas[0].Node()-1], l.hosts[replicas[1].Node()-1]
	var groups []kv.GroupID
	for _, group := range d.Groups {
		if group.Replicas[0].Node() == preferred.id {
			groups = append(groups, group.ID)
		}
	}
	l.idleHost = preferred
	l.submitTransfers(transfersPerPeriod, defaultRate)
	transfers := map[time.Duration]timedTransfer{}
	l.observeResponse = func(finished *transfer, response *parakvv1.CommitResponse) {
		transfers[finished.submittedAt] = timedTransfer{l.now - finished.submittedAt, slices.Clone(response.StageMicroseconds)}
	}
	for period := range periodCount {
		source, target := preferred, other
		if period%2 == 1 {
			source, target = other, preferred
		}
		for _, group := range groups {
			if period < scenario.moveCount {
				source.node.TransferLease(group, target.id, func(err error) { testcheck.RequireNoError(t, err) })
			}
		}
		if source == preferred && scenario.pause > 0 {
			source.pauseAfterNextRun(scenario.pause)
		}
		l.submitTransfers(transfersPerPeriod, defaultRate)
	}
	l.checkResults()
	return transfers
}

// pauseAfterNextRun runs each loop of the host now, and then not for duration. Its syncs continue.
func (h *host) pauseAfterNextRun(duration time.Duration) {
	for index := range shardCount + 1 {
		h.node.RunLoop(index)
		h.loops[index] = loopState{runAt: h.now + duration, busyUntil: h.now + duration}
	}
}

// formatMeanStages omits the stages below 50 µs.
func formatMeanStages(transfers []timedTransfer) string {
	var fields []string
	for stage := range tracing.StageCount {
		totalMicroseconds := 0
		for _, timed := range transfers {
			totalMicroseconds += int(timed.stageMicroseconds[stage])
		}
		if mean := time.Duration(totalMicroseconds/len(transfers)) * time.Microsecond; mean >= 50*time.Microsecond {
			fields = append(fields, fmt.Sprintf("%s=%v", tracing.GetStageName(stage), mean))
		}
	}
	return strings.Join(fields, " ")
}

func TestPlannedLeaseMoveDelaysTransfersBriefly(t *testing.T) {
	const slowestCount = 50
	undisturbed := timeTransfers(t, moveScenario{})
	for _, scenario := range []moveScenario{
		{name: "the predecessor runs", moveCount: 4, maxDelay: 3 * consensusRound},
		// The successor responds to the last entries, and an add on one of their keys waits for that commit.
		{name: "the predecessor pauses", moveCount: 4, pause: 40 * time.Millisecond, maxDelay: 4 * consensusRound},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			disturbed := timeTransfers(t, scenario)
			getDelay := func(at time.Duration) time.Duration { return disturbed[at].latency - undisturbed[at].latency }
			// A transfer may be a round faster or slower with the other leaseholder.
			delayed := slices.DeleteFunc(slices.Sorted(maps.Keys(disturbed)), func(at time.Duration) bool { return getDelay(at) <= consensusRound })
			slices.SortStableFunc(delayed, func(left, right time.Duration) int { return int(getDelay(right) - getDelay(left)) })
			if len(delayed) < slowestCount {
				t.Fatalf("delayed_count=%d, expected at least %d transfers to overlap a move", len(delayed), slowestCount)
			}
			var slowest []timedTransfer
			for _, at := range delayed[:slowestCount] {
				slowest = append(slowest, disturbed[at])
			}
			longest := getDelay(delayed[0])
			t.Logf("delayed_count=%d max_delay=%v (%.1f R), and the %d most delayed have the stages %s",
				len(delayed), longest, float64(longest)/float64(consensusRound), slowestCount, formatMeanStages(slowest))
			if longest > scenario.maxDelay {
				t.Errorf("max_delay=%v, expected at most %v", longest, scenario.maxDelay)
			}
		})
	}
}
