package chaos

import (
	"context"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// verifyReplicas requires the healed cluster to have equal replicas and correct routes. It also
// requires that the background verification found nothing, because its repair would hide a defect.
func (r *run) verifyReplicas(ctx context.Context) {
	r.reportStage("comparing the replicas")
	report, err := r.cluster.NewPlacement().Verify(ctx, &parakvv1.VerifyRequest{}, func(*parakvv1.VerificationReport) {})
	if err != nil {
		r.addViolation("the replicas could not be compared: %v", err)
		return
	}
	r.report.VerifiedRowCount = report.RowCount
	if report.HasDifference() || len(report.Obstacles) > 0 {
		r.addViolation("the verification of replicas and routes has report={%v}, expected no difference and no obstacle", report)
	}
	totals, err := r.waitUntilConverged(ctx)
	if err != nil {
		r.addViolation("the cluster did not converge after its verification: %v", err)
	}
	for _, name := range []string{metrics.DigestDiffered.String(), metrics.RouteDiffered.String()} {
		if count := totals.eventCounts[name]; count > 0 {
			r.addViolation("event=%s has count=%d, expected 0", name, count)
		}
	}
}
