package chaos

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	lateTransferCount = 100
	lateQueryInterval = 500 * time.Millisecond
)

// LateQueryMetrics count the responses about transactions that recovery committed
// and cleaned up while their coordinator was paused.
type LateQueryMetrics struct {
	CoordinatorCommittedCount int `json:"late_coordinator_committed_count"`
	ClientCommittedCount      int `json:"late_client_committed_count"`
	ExpiredCount              int `json:"late_expired_count"`
	AbortedCount              int `json:"late_aborted_count"`
}

// runLateQuery hides from a coordinator that its writes are replicated, and pauses it
// until no lock or record is left. Then the coordinator asks for the outcomes,
// and clients keep asking until those expire.
func (r *run) runLateQuery(ctx context.Context) error {
	scenarioMetrics := &LateQueryMetrics{}
	r.report.LateQueryMetrics = scenarioMetrics
	s, main, err := r.prepareStranding(ctx, addStrandingMargin(lateTransferCount))
	if err != nil {
		return err
	}
	defer s.abandonRequests()
	if err := runUnderLoad(ctx, func() error { return r.pauseUninformedCoordinator(ctx, s) }, main); err != nil {
		return err
	}
	// Only a cluster without load can show that every record is gone.
	cleanedUp, err := r.waitForNodes(ctx, "the cleanup of every record", r.hasNoTransactions)
	if err != nil {
		return err
	}
	return runUnderLoad(ctx, func() error {
		if err := r.healCluster(ctx); err != nil {
			return err
		}
		s.requests.Wait()
		responded, err := r.sampleNodes(ctx)
		if err != nil {
			return err
		}
		if scenarioMetrics.CoordinatorCommittedCount = responded.countEventsSince(cleanedUp, metrics.AbortFoundCommitted); scenarioMetrics.CoordinatorCommittedCount == 0 {
			return fmt.Errorf("the coordinator learned no outcome from a record: event=%s did not occur", metrics.AbortFoundCommitted)
		}
		return r.queryUntilExpired(ctx, s.attempts, scenarioMetrics)
	}, main)
}

func (r *run) pauseUninformedCoordinator(ctx context.Context, s *stranding) error {
	err := r.injectFaults(ctx, fmt.Sprintf("drop acknowledgements to node=%d", s.coordinator.Number), r.nodes, func(faults *localcluster.Faults) {
		faults.UnacknowledgedNodeID = s.coordinator.id
	})
	if err == nil {
		_, err = r.strandTransfers(ctx, s, lateTransferCount)
	}
	if err = cmp.Or(err, requireStrandedCount(r.report.StrandedCount, lateTransferCount)); err != nil {
		return err
	}
	return r.failNodes(ctx, FailurePause, s.coordinator.Node)
}

// queryUntilExpired leaves it to the history check to find a response that
// contradicts the commit or expires early.
func (r *run) queryUntilExpired(ctx context.Context, attempts []*attempt, scenarioMetrics *LateQueryMetrics) error {
	r.reportStage("querying outcomes until they expire")
	for _, a := range attempts {
		if a.Result != history.ResultCommitted {
			r.addViolation("a late coordinator gave no commit for the transfer with key=%q, but result=%d", a.Operations[0].Key, a.Result)
			return nil
		}
	}
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		counts, err := r.queryOutcomes(ctx, r.clients, attempts)
		if err != nil {
			return err
		}
		scenarioMetrics.ClientCommittedCount += counts[history.OutcomeCommitted]
		scenarioMetrics.AbortedCount += counts[history.OutcomeAborted]
		if scenarioMetrics.ExpiredCount = counts[history.OutcomeExpired]; scenarioMetrics.ExpiredCount == len(attempts) {
			return nil
		}
		if err := timers.SleepFor(ctx, lateQueryInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("expired_count=%d after timeout=%s, expected %d", scenarioMetrics.ExpiredCount, waitTimeout, len(attempts))
}
