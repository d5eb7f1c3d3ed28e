package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	lostWriteFraction = 0.5
	// transfersPerReader lets 500 readers cover 3,000 transfers.
	transfersPerReader = 6
	// maxReadStall is the longest that the recovery of a coordinator's transactions may delay a read.
	maxReadStall = time.Second
)

// CoordinatorCrashMetrics count from the failure until the cluster is healed.
type CoordinatorCrashMetrics struct {
	ReaderCount              int     `json:"reader_count"`
	MaxReaderStallMS         float64 `json:"max_reader_stall_ms"`
	Recovery99PercentMS      float64 `json:"recovery_99_percent_ms"`
	RecoveryCPUMS            float64 `json:"recovery_cpu_ms"`
	RecoveryClientCPUMS      float64 `json:"recovery_client_cpu_ms"`
	RecoveredCommittedCount  int     `json:"recovered_committed_count"`
	RecoveredAbortedCount    int     `json:"recovered_aborted_count"`
	RecoveriesPerTransaction float64 `json:"recoveries_per_transaction"`
	RecoveryMessageCount     int     `json:"recovery_message_count"`
}

// runCoordinatorCrash fails a coordinator with thousands of STAGING transfers,
// half of them with a lost write, at the moment that readers ask for their keys.
func (r *run) runCoordinatorCrash(ctx context.Context) error {
	scenarioMetrics := &CoordinatorCrashMetrics{ReaderCount: r.config.ReaderCount}
	r.report.CoordinatorCrashMetrics, r.report.Failure = scenarioMetrics, r.config.Failure
	s, main, err := r.prepareStranding(ctx, addStrandingMargin(r.config.StrandedCount))
	if err != nil {
		return err
	}
	defer s.abandonRequests()
	if !r.config.IsMachineBusy {
		defer r.checkReadStalls()
	}
	return runUnderLoad(ctx, func() error {
		if err := r.injectStranding(ctx, lostWriteFraction, s.coordinator.Node); err != nil {
			return err
		}
		stranded, err := r.strandTransfers(ctx, s, r.config.StrandedCount)
		if err != nil {
			return err
		}
		if err := r.failCoordinator(ctx, s, scenarioMetrics); err != nil {
			return err
		}
		recovered, err := r.sampleNodes(ctx)
		if err != nil {
			return err
		}
		scenarioMetrics.RecoveredCommittedCount = recovered.countEventsSince(stranded, metrics.RecoveryCommitted)
		scenarioMetrics.RecoveredAbortedCount = recovered.countEventsSince(stranded, metrics.RecoveryAborted)
		scenarioMetrics.RecoveriesPerTransaction = float64(recovered.countEventsSince(stranded, metrics.RecoveryStarted)) / float64(max(r.report.StrandedCount, 1))
		scenarioMetrics.RecoveryMessageCount = recovered.countEventsSince(stranded,
			metrics.PushSent, metrics.RecoveryRequested, metrics.RecoveryQuerySent, metrics.RecoveryResolved)
		if scenarioMetrics.RecoveredCommittedCount == 0 || scenarioMetrics.RecoveredAbortedCount == 0 {
			return fmt.Errorf("recovered_committed_count=%d and recovered_aborted_count=%d, expected both above 0", scenarioMetrics.RecoveredCommittedCount, scenarioMetrics.RecoveredAbortedCount)
		}
		return errors.Join(r.healCluster(ctx), requireStrandedCount(r.report.StrandedCount, r.config.StrandedCount))
	}, main)
}

// checkReadStalls covers the readers of the stranded keys and the reads of the load.
func (r *run) checkReadStalls() {
	for _, l := range r.loads {
		if longest := l.summarizeStalls(0, unboundedEnd).maxRead; longest > maxReadStall {
			r.addViolation("max_read_stall=%v, expected at most %v", longest, maxReadStall)
		}
	}
}

// startReaders starts the readers of the stranded keys. The coordinator must fail next.
// The returned function waits for the readers, and returns the longest time from failedAt to a response.
func (s *stranding) startReaders(ctx context.Context, readers *load, readerCount int) (failedAt time.Duration, waitForReaders func() float64) {
	// The readers' keys are listed first, so that this work does not delay the failure.
	keysByReader := make([][]string, readerCount)
	for reader := range keysByReader {
		var operations []history.Operation
		for offset := range transfersPerReader {
			operations = append(operations, s.transfers[(reader*transfersPerReader+offset)%len(s.transfers)]...)
		}
		keysByReader[reader] = listKeys(operations)
	}
	var reads sync.WaitGroup
	failedAt = readers.readClock()
	// Another goroutine starts the readers, whose work would otherwise precede the failure.
	reads.Go(func() {
		for reader, keys := range keysByReader {
			reads.Go(func() {
				// requireService reports a failure.
				_ = readers.measureRequest(ctx, failedAt, classRead, func(ctx context.Context) error {
					return readers.readKeys(ctx, readers.clients.getClient(reader), keys)
				})
			})
		}
	})
	return failedAt, func() float64 {
		reads.Wait()
		return readers.requireService(interval{failedAt, unboundedEnd}).getMaxStallMS()
	}
}

// failCoordinator returns when the failure has lasted for the configured duration.
func (r *run) failCoordinator(ctx context.Context, s *stranding, scenarioMetrics *CoordinatorCrashMetrics) error {
	readers := &load{recorder: r.recorder, clients: r.clients}
	r.loads = append(r.loads, readers)
	failedAt, waitForReaders := s.startReaders(ctx, readers, r.config.ReaderCount)
	initialCPUTime, initialClientCPUTime := r.usage.CPUTime, workload.ReadOwnCPUTime()
	defer func() { scenarioMetrics.MaxReaderStallMS = waitForReaders() }()
	if err := r.failNodes(ctx, r.config.Failure, s.coordinator.Node); err != nil {
		return err
	}
	_, err := r.waitForNodes(ctx, "the recovery of the stranded transactions", func(t nodeTotals) bool {
		return r.hasAllLeases(t) && t.countStagingRecords(s.coordinator.id) <= r.report.StrandedCount/100
	})
	if err != nil {
		return err
	}
	scenarioMetrics.Recovery99PercentMS = convertToMilliseconds(r.readClock() - failedAt)
	scenarioMetrics.RecoveryClientCPUMS = convertToMilliseconds(workload.ReadOwnCPUTime() - initialClientCPUTime)
	scenarioMetrics.RecoveryCPUMS = convertToMilliseconds(r.usage.CPUTime - initialCPUTime)
	s.db.Close() // The stranded requests must not learn their outcomes after the healing.
	return timers.SleepFor(ctx, failedAt+r.config.Duration-r.readClock())
}
