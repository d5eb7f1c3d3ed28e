package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	// minSnapshotInterval keeps a short run from doing nothing but snapshots.
	minSnapshotInterval = 10 * time.Second
	targetNodeCount     = 3
)

// BackupMetrics describe the continuous backup of the production scenario.
type BackupMetrics struct {
	// MaxRecoveryPointAgeMS is the longest time from a recovery point to the storing of the next.
	MaxRecoveryPointAgeMS float64 `json:"max_recovery_point_age_ms"`
	SnapshotCount         int     `json:"snapshot_count"`
	// RestoredRowCount is the rows in which both the promoted standby and a restored cluster equal the source.
	RestoredRowCount int `json:"restored_row_count"`
}

// task is a goroutine that runs until it is stopped.
type task struct {
	cancel context.CancelFunc
	// finished is closed once err is set.
	finished chan struct{}
	err      error
}

func startTask(ctx context.Context, run func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(ctx)
	t := &task{cancel: cancel, finished: make(chan struct{})}
	go func() {
		defer close(t.finished)
		t.err = run(ctx)
	}()
	return t
}

func (t *task) stop() error {
	t.cancel()
	<-t.finished
	return t.err
}

// protection is a continuous backup and its standby. The standby checks every segment, and a final restore the pruned location.
type protection struct {
	*run
	directory          objectstore.Directory
	source, standby    *bulk.Cluster
	archiver, follower *task
	// cleanups run in reverse order. Those from standbyCleanupIndex on end the standby, the archiver and the follower.
	cleanups            []func() error
	standbyCleanupIndex int

	mutex   sync.Mutex
	summary continuous.Summary
	metrics BackupMetrics
}

func (r *run) startProtection(ctx context.Context) (*protection, error) {
	p := &protection{run: r, directory: objectstore.Directory(filepath.Join(r.cluster.GetDirectory(), "backup"))}
	err := runSteps(
		func() (err error) { p.source, err = p.connectForBulk(ctx, r.cluster); return err },
		func() (err error) {
			p.standbyCleanupIndex = len(p.cleanups)
			p.standby, err = p.startTarget(ctx)
			return err
		},
		func() error { return p.startBackup(ctx) },
		func() error { return p.startFollower(ctx) },
	)
	if err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *protection) close() error { return p.closeFrom(0) }

func (p *protection) closeFrom(firstIndex int) (err error) {
	for _, cleanup := range slices.Backward(p.cleanups[firstIndex:]) {
		err = errors.Join(err, cleanup())
	}
	p.cleanups = p.cleanups[:firstIndex]
	return err
}

func (p *protection) connectForBulk(ctx context.Context, cluster *localcluster.Cluster) (*bulk.Cluster, error) {
	config := client.Config{Endpoints: localcluster.ListAddresses(cluster.ListNodes()), TLSDirectory: cluster.GetTLSDirectory(), RequestTimeout: waitTimeout}
	connected, err := bulk.Connect(ctx, bulk.Config{Client: config, Pool: cluster.GetAdminPool()})
	if err == nil {
		p.cleanups = append(p.cleanups, connected.Close)
	}
	return connected, err
}

// startTarget starts an empty cluster beside the scenario's.
func (p *protection) startTarget(ctx context.Context) (*bulk.Cluster, error) {
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount, options.ShareCores, options.HistoryRetention = targetNodeCount, 1, true, p.config.getProductionRetention()
	options.OutcomeRetention = options.HistoryRetention
	target, err := localcluster.StartTemporary(ctx, filepath.Dir(p.cluster.GetDirectory()), options)
	if err != nil {
		return nil, err
	}
	p.cleanups = append(p.cleanups, target.Close)
	return p.connectForBulk(ctx, target)
}

func (p *protection) startBackup(ctx context.Context) error {
	options := continuous.ArchiveOptions{Retention: p.config.getProductionRetention(), SnapshotInterval: max(2*p.config.getPeriod(), minSnapshotInterval), OnChange: p.recordSummary}
	p.archiver = startTask(ctx, func(ctx context.Context) error { return continuous.Archive(ctx, p.source, p.directory, options) })
	p.cleanups = append(p.cleanups, p.archiver.stop)
	return p.waitUntilRestorable(ctx)
}

func (p *protection) startFollower(ctx context.Context) error {
	source, err := continuous.OpenSource(ctx, p.directory)
	if err != nil {
		return err
	}
	p.follower = startTask(ctx, func(ctx context.Context) error {
		_, err := source.Restore(ctx, p.standby, continuous.RestoreOptions{Follows: true, SkipsSettings: true})
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The scenario has stopped the follower, which is its normal end.
		}
		return err
	})
	p.cleanups = append(p.cleanups, p.follower.stop)
	return nil
}

func (p *protection) recordSummary(next continuous.Summary) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.summary.IsRestorable {
		p.metrics.MaxRecoveryPointAgeMS = max(p.metrics.MaxRecoveryPointAgeMS, convertToMilliseconds(time.Since(p.summary.RecoveryPoint.ToTime())))
	}
	if next.GetLastSnapshotTimestamp() != p.summary.GetLastSnapshotTimestamp() {
		p.metrics.SnapshotCount++
	}
	p.summary = next
}

// waitUntilRestorable returns once the backup has all commits before the call.
func (p *protection) waitUntilRestorable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	now, err := backup.ChooseTimestamp(ctx, p.source, 0)
	for ; err == nil; err = timers.SleepFor(ctx, pollInterval) {
		p.mutex.Lock()
		summary := p.summary
		p.mutex.Unlock()
		if summary.IsRestorable && summary.RecoveryPoint >= now {
			return nil
		}
	}
	return fmt.Errorf("wait for the backup to reach timestamp=%d: %w", now, err)
}

// stopBackup runs under the load, so that the recovery point falls between transfers.
func (p *protection) stopBackup(ctx context.Context) error {
	return errors.Join(p.waitUntilRestorable(ctx), p.archiver.stop())
}

// compareWithSource follows stopBackup. It skips the settings, since the expiry rules would go on deleting rows.
func (p *protection) compareWithSource(ctx context.Context) error {
	p.reportStage("promoting the standby and restoring the backup")
	p.report.BackupMetrics = p.metrics
	// The restore runs also if the standby has failed, and gets the standby's disk space.
	return errors.Join(p.compareStandby(ctx), p.closeFrom(p.standbyCleanupIndex), p.compareRestore(ctx))
}

func (p *protection) compareStandby(ctx context.Context) error {
	_, err := continuous.Promote(ctx, p.standby, continuous.PromoteOptions{OpenStore: func(continuous.Origin) (objectstore.Store, error) { return p.directory, nil }})
	if err != nil {
		return fmt.Errorf("promote the standby: %w", err)
	}
	return p.compareTarget(ctx, "the promoted standby", p.standby)
}

func (p *protection) compareRestore(ctx context.Context) error {
	source, err := continuous.OpenSource(ctx, p.directory)
	if err != nil {
		return err
	}
	target, err := p.startTarget(ctx)
	if err != nil {
		return err
	}
	if _, err := source.Restore(ctx, target, continuous.RestoreOptions{SkipsSettings: true}); err != nil {
		return fmt.Errorf("restore the backup: %w", err)
	}
	return p.compareTarget(ctx, "the restored cluster", target)
}

func (p *protection) compareTarget(ctx context.Context, description string, target *bulk.Cluster) (err error) {
	// The scan may take longer than the retention that kept the target small.
	_, err = target.NewPlacement().SetClusterSettings(ctx, &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(time.Hour.Microseconds()))})
	if err != nil {
		return err
	}
	p.report.RestoredRowCount, err = workload.CompareRestoredCluster(ctx, p.source.DB, target.DB, p.summary.RecoveryPoint)
	if errors.Is(err, workload.ErrClustersDiffer) {
		p.addViolation("%s at timestamp=%d: %v", description, p.summary.RecoveryPoint, err)
		return nil
	}
	return err
}
