package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	// ProductionRate and ProductionDuration are the defaults of the production scenario.
	ProductionRate     = 20_000
	ProductionDuration = 20 * time.Minute

	// The duration stands for a year, and a period for the retentions, the age of expiry and the interval of snapshots.
	periodCount = 20
	// minRetention lets a consumer outlast a failover on a busy machine.
	minRetention = time.Minute
	// maxRecordedRate bounds the memory of the history, whose load runs beside the benchmark's.
	maxRecordedRate = 100
	// accountsPerRate leaves most accounts cold.
	accountsPerRate = 50
)

// ProductionMetrics describe the benchmark's transfers, the backup and the use of resources.
type ProductionMetrics struct {
	LedgerCommittedCount int     `json:"ledger_committed_count"`
	LedgerFailedCount    int     `json:"ledger_failed_count"`
	LedgerP50MS          float64 `json:"ledger_p50_ms"`
	LedgerP99MS          float64 `json:"ledger_p99_ms"`
	LedgerMaxMS          float64 `json:"ledger_max_ms"`
	ExpiredRowCount      int64   `json:"expired_row_count"`
	BackupMetrics
	GrowthMetrics
}

func (c *Config) getPeriod() time.Duration { return c.Duration / periodCount }

func (c *Config) getProductionRetention() time.Duration { return max(c.getPeriod(), minRetention) }

// runProduction runs the benchmark's mixed workload with expiry, a continuous backup and a standby,
// through the operations of a year. One zone at most is down at a time, so every request must be served.
func (r *run) runProduction(ctx context.Context) error {
	r.report.ProductionMetrics = &ProductionMetrics{}
	if err := r.setRetentions(ctx, r.config.getProductionRetention()); err != nil {
		return err
	}
	r.followsLayout = true
	if err := r.pauseBalancing(ctx, false); err != nil {
		return err
	}
	protection, err := r.startProtection(ctx)
	if err != nil {
		return err
	}
	recorded, err := r.newLoad(ctx, keySpace{namespace: "main", partitions: r.partitions}, r.clients, min(r.config.Rate, maxRecordedRate))
	if err == nil {
		err = runUnderLoad(ctx, func() error { return r.runLedger(ctx, protection) }, recorded)
	}
	if err == nil {
		err = protection.compareWithSource(ctx)
	}
	return errors.Join(err, protection.close(), r.pauseBalancing(ctx, true))
}

func (r *run) setRetentions(ctx context.Context, retention time.Duration) error {
	microseconds := new(uint64(retention.Microseconds()))
	_, err := r.placement.SetClusterSettings(ctx, &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: microseconds, ChangeRetentionMicroseconds: microseconds})
	return err
}

// runLedger runs the benchmark, which checks its own ledger. The feed consumer of the run checks its transactions.
func (r *run) runLedger(ctx context.Context, protection *protection) error {
	config := workload.GetDefaultConfig()
	config.EnableMixedRequests()
	config.Endpoints, config.TLSDirectory, config.Seed = localcluster.ListAddresses(r.nodes), r.cluster.GetTLSDirectory(), r.config.Seed
	config.Rate, config.Duration, config.AccountCount = r.config.Rate, r.config.Duration, int(accountsPerRate*r.config.Rate)
	config.KeyLayout, config.ExpireAfter, config.ExpireTables = workload.KeyLayoutText, max(r.config.getPeriod(), 2*config.Timeout), []string{"audit", "fee", "request"}
	config.FeedAudit = &r.feedConsumer.audit
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		stopEvicting, stopSampling := r.cluster.StartEvictingTables(), r.startSamplingUsage(ctx, protection.directory)
		err := r.runYear(ctx, load)
		samples := stopSampling()
		if err == nil {
			r.checkGrowth(samples)
			// The final checks read snapshots for longer than the retention.
			err = cmp.Or(r.setRetentions(ctx, 24*time.Hour), protection.stopBackup(ctx))
		}
		return errors.Join(err, stopEvicting())
	}
	report, err := workload.Run(ctx, config)
	if err != nil {
		return fmt.Errorf("run the benchmark: %w", err)
	}
	r.addViolations(report.ViolationCount, report.Violations...)
	m := r.report.ProductionMetrics
	m.LedgerCommittedCount, m.ExpiredRowCount = report.CommittedCount, report.ExpiredRowCount
	m.LedgerP50MS, m.LedgerP99MS, m.LedgerMaxMS = report.TransferP50MS, report.TransferP99MS, report.TransferMaxMS
	m.LedgerFailedCount = report.FailedCount + countAmbiguousTransfers(report) + report.FailedReadCount + report.FailedStatementCount
	if m.LedgerFailedCount > 0 && !r.config.IsMachineBusy {
		r.addViolations(m.LedgerFailedCount, fmt.Sprintf("the benchmark has failed_count=%d ambiguous_count=%d failed_read_count=%d failed_statement_count=%d, expected 0",
			report.FailedCount, countAmbiguousTransfers(report), report.FailedReadCount, report.FailedStatementCount))
	}
	return nil
}

// runYear starts each operation at its period or after the one before. All are in the first half,
// so that a leak shows in the second, with no restart to free it.
func (r *run) runYear(ctx context.Context, load *workload.Load) error {
	waitForPeriod := func(period time.Duration) func() error {
		return func() error { return timers.SleepFor(ctx, period*r.config.getPeriod()-load.GetElapsedTime()) }
	}
	next := cmp.Or(r.config.NextExecutable, r.cluster.GetExecutable())
	r.report.UpgradeMetrics = &UpgradeMetrics{}
	return runSteps(
		waitForPeriod(2),
		func() error { return r.replaceNode(ctx, sampleElement(r.random, r.nodes)) },
		waitForPeriod(4),
		func() error {
			return r.failNodes(ctx, r.config.Failure, r.listZoneNodes(sampleElement(r.random, r.nodes).Zone)...)
		},
		func() error { return timers.SleepFor(ctx, r.config.getPeriod()) },
		func() error { return load.WaitForCommits(ctx, 1) },
		func() error { return r.healCluster(ctx) },
		waitForPeriod(7),
		func() error { return r.restartInTurn(ctx, next, func(localcluster.Node) error { return nil }) },
		func() error { return r.finalizeUpgrade(ctx) },
		waitForPeriod(periodCount),
		func() error {
			_, err := r.waitForNodes(ctx, "an expired row", func(t nodeTotals) bool { return t.eventCounts[metrics.RowExpired.String()] > 0 })
			return err
		},
	)
}

// replaceNode returns once an empty node at the same address has all its replicas.
func (r *run) replaceNode(ctx context.Context, node localcluster.Node) error {
	before, err := r.sampleNodes(ctx)
	if err != nil {
		return err
	}
	return runSteps(
		func() error { return r.failNodes(ctx, FailureKill, node) },
		func() error {
			r.logFault("wipe node=%d", node.Number)
			return r.cluster.Wipe(ctx, []localcluster.Node{node})
		},
		func() error { return r.awaitRepair(ctx, node, before) },
	)
}
