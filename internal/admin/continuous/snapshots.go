package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// maxRetryDelay spaces the attempts of a snapshot or a deletion that keeps failing.
const maxRetryDelay = time.Minute

// errUnusableSnapshot marks the failure of an incomplete snapshot that no further attempt should finish.
var errUnusableSnapshot = errors.New("the snapshot cannot be finished")

// snapshotKeeper is the goroutine of a run that adds and removes snapshots.
type snapshotKeeper struct {
	*archiver
	hasUnusedObjects bool
	// isDamaged has the complete snapshots that have failed a verification.
	isDamaged map[backup.ID]bool
	// stalledSince is the first of the failures that have left the last snapshot with stalledObjectCount objects, or zero.
	stalledSince       time.Time
	stalledObjectCount int
}

func newSnapshotKeeper(a *archiver) *snapshotKeeper {
	// An earlier run may have left unused objects.
	return &snapshotKeeper{archiver: a, hasUnusedObjects: true, isDamaged: map[backup.ID]bool{}}
}

// maintainSnapshots takes the snapshots and prunes the location until ctx ends. Its failures are only warnings, because the segments
// matter more. It changes the manifest within writing, since an interrupted change would also end that of the last segments.
func (k *snapshotKeeper) maintainSnapshots(ctx, writing context.Context) {
	for delay := k.SegmentInterval; ; {
		err := errors.Join(k.pruneLocation(ctx, writing), k.takeSnapshotIfDue(ctx, writing))
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			delay = k.SegmentInterval
		} else {
			delay = min(2*delay, maxRetryDelay)
			k.cluster.ReportWarning(fmt.Errorf("a snapshot or the pruning has failed, and is repeated in %v: %w", delay, err))
		}
		if k.OnSnapshotAttempt != nil {
			k.OnSnapshotAttempt(err != nil)
		}
		if timers.SleepFor(ctx, delay) != nil {
			return
		}
	}
}

// takeSnapshotIfDue finishes the last snapshot, or takes the next. One that cannot be finished is replaced at the recovery point.
func (k *snapshotKeeper) takeSnapshotIfDue(ctx, writing context.Context) error {
	m := k.writer.getManifest()
	if last := m.getLastSnapshot(); last.isComplete() {
		if m.RecoveryPoint.ToTime().Sub(last.Timestamp.ToTime()) < k.SnapshotInterval {
			return nil
		}
		if err := k.writer.editManifest(writing, (*manifest).addSnapshot); err != nil {
			return err
		}
	}
	err := k.finishLastSnapshot(ctx, writing)
	m = k.writer.getManifest()
	replaced := m.getLastSnapshot()
	// A replacement at the same timestamp would have the same substore.
	if !errors.Is(err, errUnusableSnapshot) || replaced.Timestamp == m.RecoveryPoint {
		return err
	}
	k.cluster.ReportWarning(fmt.Errorf("snapshot_timestamp=%d is replaced: %w", replaced.Timestamp, err))
	if stored, err := backup.ReadSummary(ctx, k.store.OpenSubstore(replaced.getName())); err == nil {
		k.cluster.ReleaseHistory(ctx, uint64(stored.BackupID), stored.SnapshotTimestamp)
	}
	k.hasUnusedObjects, k.stalledSince = true, time.Time{}
	if err := k.writer.editManifest(writing, (*manifest).addSnapshot); err != nil {
		return err
	}
	// The replacement starts at once, because it could expire during the delay of a retry.
	return k.finishLastSnapshot(ctx, writing)
}

func (k *snapshotKeeper) finishLastSnapshot(ctx, writing context.Context) error {
	last := k.writer.getManifest().getLastSnapshot()
	id, err := k.writeSnapshot(ctx, last)
	switch {
	case err == nil:
		k.stalledSince = time.Time{}
		return k.writer.editManifest(writing, func(m *manifest) { m.getLastSnapshot().BackupID = id })
	case ctx.Err() == nil && (errors.Is(err, client.ErrHistoryExpired) || backup.IsDamage(err) || k.recordFailure(ctx, last)):
		return fmt.Errorf("%w: %w", errUnusableSnapshot, err)
	default:
		return err
	}
}

// recordFailure reports whether s has gained no file during the resume window. Each attempt renews its hold, so it would retain history for ever.
func (k *snapshotKeeper) recordFailure(ctx context.Context, s *snapshot) (isStalled bool) {
	names, _ := k.store.OpenSubstore(s.getName()).ListObjects(ctx) // A failed listing shows no progress.
	if k.stalledSince.IsZero() || len(names) > k.stalledObjectCount {
		k.stalledSince, k.stalledObjectCount = time.Now(), len(names)
	}
	return time.Since(k.stalledSince) >= cmp.Or(k.Snapshot.ResumeWindow, backup.DefaultResumeWindow)
}

func (k *snapshotKeeper) writeSnapshot(ctx context.Context, s *snapshot) (backup.ID, error) {
	substore, options := k.store.OpenSubstore(s.getName()), k.Snapshot
	stored, err := backup.ReadSummary(ctx, substore)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if stored.IsComplete {
		// An earlier run has ended between the snapshot's manifest and the location's, or the location is a copy that may lack files.
		_, err := backup.Verify(ctx, substore, k.cluster.Parallelism, k.cluster.OnProgress)
		return stored.BackupID, err
	}
	options.Timestamp, options.Configuration = s.Timestamp, &s.Configuration
	options.ClockSteps = k.watcher.waitForClockSteps(ctx, s.Timestamp)
	result, err := backup.Create(ctx, k.cluster, substore, options)
	return result.BackupID, err
}
