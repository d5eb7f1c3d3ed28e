package endtoend

import (
	"context"
	"flag"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

var (
	standbyNodeCount = flag.Int("standby-nodes", 3, "nodes of the standby in BenchmarkContinuousBackup")
	isMemoryBacked   = flag.Bool("memory-backed", false, "BenchmarkContinuousBackup keeps the nodes' data on tmpfs, so they do not share the backup's disk")
)

const (
	maxRecoveryPointSeconds = 5
	maxPromotionSeconds     = 30
)

// backupBenchmark is a cluster under the ledger load, with the processes that a case adds.
type backupBenchmark struct {
	*testing.B
	primary, standby   *localcluster.Cluster
	directory          string
	archiver, follower *daemon
	restoredThrough    client.Timestamp
}

// BenchmarkContinuousBackup runs the ledger load of -rate for -phase-seconds. Each case adds to the one before: the recording of
// the change feed, a continuous backup to a directory, and a standby, which is promoted after all nodes of the primary are killed.
func BenchmarkContinuousBackup(b *testing.B) {
	for level, name := range []string{"none", "recording", "backup", "standby"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				options := localcluster.GetDefaultOptions()
				options.NodeCount, options.IsMemoryBacked = *faultNodeCount, *isMemoryBacked
				// Two clusters cannot both have dedicated cores.
				options.ShareCores = name == "standby"
				m := &backupBenchmark{B: b, primary: startClusterWithOptions(b, options), directory: filepath.Join(makeDiskDirectory(b), "backup")}
				// As in `bench --local`, the generator and the commands that it starts stay off the cores of the event loops.
				allCores, _ := affinity.ListCores() // Other systems than Linux list none.
				b.Cleanup(func() { affinity.RestrictProcess(allCores) })
				options.LeaveDedicatedCores()
				if level >= 1 {
					checkNoError(b, workload.EnableChangeFeed(b.Context(), m.primary.NewPlacement(), time.Hour))
				}
				if level >= 2 {
					m.archiver = startDaemon(b, "backup", m.directory, "--continuous", "--http-listen=127.0.0.1:0", formatEndpoints(m.primary.ListNodes()...))
					waitUntilRestorable(b, objectstore.Directory(m.directory), 0)
				}
				if level >= 3 {
					options.NodeCount = *standbyNodeCount
					m.standby = startClusterWithOptions(b, options)
					m.follower = startDaemon(b, "restore", m.directory, "--follow", "--http-listen=127.0.0.1:0", formatEndpoints(m.standby.ListNodes()...))
				}
				m.runLoad()
			}
		})
	}
}

func (m *backupBenchmark) runLoad() {
	config := workload.GetDefaultConfig()
	config.Endpoints, config.Rate, config.LimitProcessors = localcluster.ListAddresses(m.primary.ListNodes()), *transferRate, true
	config.Warmup, config.Duration, config.DuringLoad = 3*time.Second, time.Duration(*phaseSeconds)*time.Second, m.observeLoad
	report, err := workload.Run(m.Context(), config)
	checkNoError(m, err)
	if report.ViolationCount > 0 || (m.standby == nil && report.FailedCount > 0) {
		m.Errorf("failed_count=%d violations=%q, expected none", report.FailedCount, report.Violations)
	}
	if m.standby != nil {
		rowCount, err := workload.CompareRestoredCluster(m.Context(), connectToCluster(m, m.primary, 0), connectToCluster(m, m.standby, 0), m.restoredThrough)
		checkNoError(m, err)
		m.ReportMetric(float64(rowCount), "compared-rows")
		return
	}
	m.ReportMetric(report.TransferP50MS, "p50-ms")
	m.ReportMetric(report.TransferP99MS, "p99-ms")
	m.ReportMetric(report.CPUMicrosecondsPerTransfer, "node-µs/transfer")
	if m.archiver != nil {
		checkNoError(m, m.archiver.Process.Signal(syscall.SIGTERM))
		m.archiver.requireSuccess(m, "Stopped")
		cpuTime := m.archiver.ProcessState.UserTime() + m.archiver.ProcessState.SystemTime()
		m.ReportMetric(float64(cpuTime.Microseconds())/float64(report.CheckedTransferCount), "backup-µs/transfer")
	}
}

func (m *backupBenchmark) observeLoad(ctx context.Context, load *workload.Load) error {
	var maxAge, maxLag, lastLag float64
	for load.GetElapsedTime() < time.Duration(*phaseSeconds)*time.Second {
		if m.archiver != nil {
			maxAge = max(maxAge, m.archiver.readGauge("parakv_backup_recovery_point_age_seconds"))
		}
		if m.follower != nil {
			lastLag = m.follower.readGauge("parakv_standby_lag_seconds")
			maxLag = max(maxLag, lastLag)
		}
		if err := timers.SleepFor(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	if m.archiver != nil {
		m.reportBoundedSeconds(maxAge, "max-age-s", maxRecoveryPointSeconds)
	}
	if m.follower == nil {
		return nil
	}
	m.ReportMetric(maxLag, "max-lag-s")
	m.ReportMetric(lastLag, "last-lag-s")
	return m.promoteStandby(ctx)
}

// promoteStandby restarts the primary afterwards, so that the load can check its ledger.
func (m *backupBenchmark) promoteStandby(ctx context.Context) error {
	killedAt, endpoints := time.Now(), formatEndpoints(m.standby.ListNodes()...)
	if err := m.primary.Kill(ctx, m.primary.ListNodes()); err != nil {
		return err
	}
	m.restoredThrough = runForJSON[continuous.RestoreResult](m, "promote", "--confirm", endpoints).RestoredThrough
	runParakv(m, "delete", "first-request", endpoints)
	m.reportBoundedSeconds(time.Since(killedAt).Seconds(), "promotion-s", maxPromotionSeconds)
	m.reportBoundedSeconds(killedAt.Sub(m.restoredThrough.ToTime()).Seconds(), "lost-s", maxRecoveryPointSeconds)
	return m.primary.Restart(ctx, m.primary.ListNodes())
}

func (m *backupBenchmark) reportBoundedSeconds(seconds float64, unit string, maxSeconds float64) {
	m.ReportMetric(seconds, unit)
	if seconds > maxSeconds {
		m.Errorf("%s=%.1f, expected at most %.0f", unit, seconds, maxSeconds)
	}
}
