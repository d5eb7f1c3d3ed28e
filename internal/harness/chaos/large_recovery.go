package chaos

import (
	"context"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// measureRecovery strands a transaction that lists all its writes, on a cluster
// without load, and counts the frames that follow the kill of its coordinator.
func (w *largeWriter) measureRecovery(ctx context.Context) error {
	writes := w.listWrites(largeWriteCount)
	leaseholders := map[localcluster.Node]bool{}
	for _, write := range writes {
		leaseholders[w.keys.findPartition(write.Key).getLeaseholder()] = true
	}
	var stranded, recovered nodeTotals
	err := runSteps(
		func() error { _, err := w.waitUntilConverged(ctx); return err },
		func() error { return w.injectStranding(ctx, 0, w.faultTarget) },
		func() error { return w.commitThrough(ctx, w.faultTarget, writes) },
		func() (err error) {
			stranded, err = w.waitForNodes(ctx, "one STAGING record", func(t nodeTotals) bool { return t.stagingCount == 1 })
			return err
		},
		func() error { return w.failNodes(ctx, FailureKill, w.faultTarget) },
		func() (err error) {
			recovered, err = w.waitForNodes(ctx, "the recovery of the large transaction", w.hasNoTransactions)
			return err
		},
	)
	if err != nil {
		return err
	}
	f := w.scenarioMetrics
	w.report.StrandedCount, f.RemoteNodeCount = stranded.stagingCount, len(leaseholders)-1
	f.RecoverFrameCount = recovered.countEventsSince(stranded, metrics.RecoverFrameSent)
	f.QueryFrameCount = recovered.countEventsSince(stranded, metrics.QueryFrameSent)
	f.QueryReplyFrameCount = recovered.countEventsSince(stranded, metrics.QueryReplyFrameSent)
	f.ResolveFrameCount = recovered.countEventsSince(stranded, metrics.ResolveFrameSent)
	f.ResolveReplyFrameCount = recovered.countEventsSince(stranded, metrics.ResolveReplyFrameSent)
	return w.healCluster(ctx)
}
