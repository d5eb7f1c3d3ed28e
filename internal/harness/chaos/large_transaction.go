package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	smallWriteCount, largeWriteCount = 12, 500
	commitSampleCount                = 11
	// writeInterval stands for the application's work between paced writes.
	writeInterval = 500 * time.Microsecond
	// slowFollowerDelay is far above a commit's latency and below the failure timeouts.
	slowFollowerDelay = 100 * time.Millisecond
	// leaseMoveSyncDelay keeps writes in flight long enough for a lease to move under them.
	leaseMoveSyncDelay = 20 * time.Millisecond
)

// LargeTransactionMetrics hold median commit latencies and the cost of one recovery.
type LargeTransactionMetrics struct {
	SmallCommitMS      float64 `json:"small_commit_ms"`
	LargeCommitMS      float64 `json:"large_commit_ms"`
	CommitRatio        float64 `json:"commit_ratio"`
	BurstSmallCommitMS float64 `json:"burst_small_commit_ms"`
	BurstLargeCommitMS float64 `json:"burst_large_commit_ms"`
	BurstCommitRatio   float64 `json:"burst_commit_ratio"`

	BurstsUnderLoad

	SlowFollowerCommitMS float64 `json:"slow_follower_commit_ms"`
	LeaseMoveCount       int     `json:"lease_move_count"`
	ReplayedWriteCount   int     `json:"replayed_write_count"`

	// RemoteNodeCount is the leaseholders that recovery must reach from the record's.
	RemoteNodeCount        int `json:"recovery_remote_node_count"`
	RecoverFrameCount      int `json:"recover_frame_count"`
	QueryFrameCount        int `json:"query_frame_count"`
	QueryReplyFrameCount   int `json:"query_reply_frame_count"`
	ResolveFrameCount      int `json:"resolve_frame_count"`
	ResolveReplyFrameCount int `json:"resolve_reply_frame_count"`
}

// largeWriter increments counters, so a write that applies twice or not at all
// changes what the next read returns.
type largeWriter struct {
	*run
	scenarioMetrics *LargeTransactionMetrics
	// faultTarget leads none of the keys' groups, so it is only a follower or a coordinator.
	faultTarget      localcluster.Node
	keys             keySpace
	db               *client.DB
	transactionCount int
}

// runLargeTransaction times commits after 500 pipelined writes, and repeats them
// with a slow follower, a coordinator crash and lease moves.
func (r *run) runLargeTransaction(ctx context.Context) error {
	w := &largeWriter{run: r, scenarioMetrics: &LargeTransactionMetrics{}, faultTarget: sampleElement(r.random, r.partitions).replicas[1].Node}
	r.report.LargeTransactionMetrics = w.scenarioMetrics
	var main *load
	return runSteps(
		func() (err error) {
			w.keys, err = r.makeKeySpace("large", func(p partition) bool { return p.getLeaseholder() != w.faultTarget })
			return err
		},
		func() (err error) {
			w.db, err = r.connectToCoordinator(ctx, sampleElement(r.random, r.listOtherNodes(w.faultTarget)))
			return err
		},
		func() (err error) { main, err = r.newMainLoad(ctx, r.clients); return err },
		func() error { return w.compareIdleCommits(ctx) },
		func() error { return w.compareBurstsUnderLoad(ctx, main) },
		func() error { return runUnderLoad(ctx, func() error { return w.commitWithSlowFollower(ctx) }, main) },
		func() error { return w.measureRecovery(ctx) },
		func() error { return runUnderLoad(ctx, func() error { return w.commitWithLeaseMoves(ctx) }, main) },
	)
}

// listWrites starts with a write that reveals the transaction's outcome.
func (w *largeWriter) listWrites(writeCount int) []history.Operation {
	w.transactionCount++
	writes := []history.Operation{{Type: history.OperationPut, Key: w.keys.formatKey("marker/%d", w.transactionCount), Value: "committed"}}
	for number := range writeCount - 1 {
		writes = append(writes, history.Operation{Type: history.OperationAdd, Key: w.keys.formatKey("counter/%d", number), Delta: 1, CreateIfAbsent: true})
	}
	return writes
}

// commitPipelined sends each write in a call of its own, commits straight after
// the last, and reads the keys. It returns the latency of the commit.
func (w *largeWriter) commitPipelined(ctx context.Context, writeCount int, beforeWrite func(history.Operation)) (time.Duration, error) {
	writes := w.listWrites(writeCount)
	latency, err := w.commitWrites(ctx, writes, beforeWrite)
	if err != nil {
		return 0, err
	}
	return latency, w.readKeys(ctx, w.db, listKeys(writes))
}

func (w *largeWriter) commitWrites(ctx context.Context, writes []history.Operation, beforeWrite func(history.Operation)) (time.Duration, error) {
	result, err := w.runTransaction(ctx, w.db, func(a *attempt, txn *client.Transaction) error {
		for _, write := range writes {
			beforeWrite(write)
			if err := applyOperations(ctx, a, txn, write); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("commit write_count=%d: %w", len(writes), err)
	}
	return result.CommitLatency, nil
}

func paceWrite(history.Operation) { time.Sleep(writeInterval) }

func skipPacing(history.Operation) {}

// compareIdleCommits alternates the two sizes. Without pacing the commit
// call also waits for the work on every write.
func (w *largeWriter) compareIdleCommits(ctx context.Context) error {
	w.reportStage("timing commits on the idle cluster")
	f := w.scenarioMetrics
	series := []struct {
		writeCount  int
		beforeWrite func(history.Operation)
		medianMS    *float64
		samples     []time.Duration
	}{
		{writeCount: smallWriteCount, beforeWrite: paceWrite, medianMS: &f.SmallCommitMS},
		{writeCount: largeWriteCount, beforeWrite: paceWrite, medianMS: &f.LargeCommitMS},
		{writeCount: smallWriteCount, beforeWrite: skipPacing, medianMS: &f.BurstSmallCommitMS},
		{writeCount: largeWriteCount, beforeWrite: skipPacing, medianMS: &f.BurstLargeCommitMS},
	}
	for turn := range commitSampleCount * len(series) {
		s := &series[turn%len(series)]
		if _, err := w.waitUntilConverged(ctx); err != nil {
			return err
		}
		latency, err := w.commitPipelined(ctx, s.writeCount, s.beforeWrite)
		if err != nil {
			return err
		}
		s.samples = append(s.samples, latency)
		*s.medianMS = computeMedianMS(s.samples)
	}
	f.CommitRatio, f.BurstCommitRatio = f.LargeCommitMS/f.SmallCommitMS, f.BurstLargeCommitMS/f.BurstSmallCommitMS
	return nil
}

func (w *largeWriter) commitWithSlowFollower(ctx context.Context) error {
	err := w.injectFaults(ctx, fmt.Sprintf("sync_delay=%s", slowFollowerDelay), []localcluster.Node{w.faultTarget}, func(faults *localcluster.Faults) {
		faults.SyncDelay = slowFollowerDelay
	})
	if err != nil {
		return err
	}
	var samples []time.Duration
	for end := time.Now().Add(w.config.Duration / 2); time.Now().Before(end); {
		latency, err := w.commitPipelined(ctx, largeWriteCount, paceWrite)
		if err != nil {
			return err
		}
		samples = append(samples, latency)
		w.scenarioMetrics.SlowFollowerCommitMS = computeMedianMS(samples)
	}
	return w.healCluster(ctx)
}

// commitWithLeaseMoves continues until a leaseholder has seen a write twice.
func (w *largeWriter) commitWithLeaseMoves(ctx context.Context) error {
	before, err := w.sampleNodes(ctx)
	if err == nil {
		err = w.injectFaults(ctx, fmt.Sprintf("sync_delay=%s", leaseMoveSyncDelay), w.nodes, func(faults *localcluster.Faults) { faults.SyncDelay = leaseMoveSyncDelay })
	}
	start := time.Now()
	for err == nil && (w.scenarioMetrics.ReplayedWriteCount == 0 || time.Since(start) < w.config.Duration/2) {
		if time.Since(start) > w.config.Duration+waitTimeout {
			return fmt.Errorf("lease_move_count=%d replayed no write", w.scenarioMetrics.LeaseMoveCount)
		}
		var totals nodeTotals
		if err = w.commitWhileLeasesMove(ctx); err == nil || workload.IsTransient(err) {
			totals, err = w.sampleNodes(ctx)
			w.scenarioMetrics.LeaseMoveCount = totals.countEventsSince(before, metrics.LeaseTransferred)
			w.scenarioMetrics.ReplayedWriteCount = totals.countEventsSince(before, metrics.WriteReplayed)
		}
	}
	if err != nil {
		return err
	}
	return w.healCluster(ctx)
}

// commitWhileLeasesMove moves the lease of a partition as its write is sent.
func (w *largeWriter) commitWhileLeasesMove(ctx context.Context) error {
	const writesPerMove = 10
	var moves sync.WaitGroup
	defer moves.Wait()
	w.logFault("move leases during write_count=%d", largeWriteCount)
	_, err := w.commitPipelined(ctx, largeWriteCount, func(write history.Operation) {
		paceWrite(write)
		if w.random.IntN(writesPerMove) == 0 {
			moves.Go(func() { w.moveLease(ctx, w.keys.findPartition(write.Key)) })
		}
	})
	return err
}
