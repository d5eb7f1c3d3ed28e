package continuous

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// maxRetryDelay spaces the attempts of a snapshot or a deletion that keeps failing.
const maxRetryDelay = time.Minute

// substorePattern matches the names of snapshots and runs. Pruning leaves all others alone.
var substorePattern = regexp.MustCompile("^(" + snapshotPrefix + "[0-9]+|" + runPrefix + "[0-9a-f]{16})$")

// maintainSnapshots takes the snapshots and prunes the location until ctx ends. Its failures are only warnings, because the segments
// matter more. It changes the manifest within writing, since an interrupted change would also end that of the last segments.
func (a *archiver) maintainSnapshots(ctx, writing context.Context) {
	// An earlier run may have left unused objects.
	hasUnusedObjects := true
	for delay := a.SegmentInterval; ; {
		var err error
		if a.writer.getManifest().countExpiredSnapshots(a.Retention) > 0 {
			hasUnusedObjects = true
			err = a.writer.editManifest(writing, func(m *manifest) { m.removeExpiredObjects(a.Retention) })
		}
		if err == nil && hasUnusedObjects {
			err = deleteUnusedObjects(ctx, a.store)
			hasUnusedObjects = err != nil
		}
		isReplaced, snapshotErr := a.takeSnapshotIfDue(ctx, writing)
		hasUnusedObjects = hasUnusedObjects || isReplaced
		err = errors.Join(err, snapshotErr)
		if err == nil {
			delay = a.SegmentInterval
		} else if ctx.Err() == nil {
			delay = min(2*delay, maxRetryDelay)
			a.cluster.ReportWarning(fmt.Errorf("a snapshot or the pruning has failed, and is repeated in %v: %w", delay, err))
		}
		if timers.SleepFor(ctx, delay) != nil {
			return
		}
	}
}

// takeSnapshotIfDue finishes the last snapshot, or takes the next. One whose timestamp has expired is replaced at the recovery point.
func (a *archiver) takeSnapshotIfDue(ctx, writing context.Context) (isReplaced bool, err error) {
	m := a.writer.getManifest()
	if last := m.getLastSnapshot(); last.isComplete() {
		if m.RecoveryPoint.ToTime().Sub(last.Timestamp.ToTime()) < a.SnapshotInterval {
			return false, nil
		}
		if err := a.writer.editManifest(writing, (*manifest).addSnapshot); err != nil {
			return false, err
		}
	}
	err = a.finishLastSnapshot(ctx, writing)
	if !errors.Is(err, client.ErrHistoryExpired) {
		return false, err
	}
	a.cluster.ReportWarning(fmt.Errorf("snapshot_timestamp=%d has exceeded the history retention, and is replaced", a.writer.getManifest().getLastSnapshot().Timestamp))
	if err := a.writer.editManifest(writing, (*manifest).addSnapshot); err != nil {
		return true, err
	}
	// The replacement starts at once, because it could expire during the delay of a retry.
	return true, a.finishLastSnapshot(ctx, writing)
}

func (a *archiver) finishLastSnapshot(ctx, writing context.Context) error {
	id, err := a.writeSnapshot(ctx, a.writer.getManifest().getLastSnapshot())
	if err != nil {
		return err
	}
	return a.writer.editManifest(writing, func(m *manifest) { m.getLastSnapshot().BackupID = id })
}

func (a *archiver) writeSnapshot(ctx context.Context, s *snapshot) (backup.ID, error) {
	substore, options := a.store.OpenSubstore(s.getName()), a.Snapshot
	// An earlier run may have ended between the snapshot's manifest and the location's.
	if stored, err := backup.ReadSummary(ctx, substore); err == nil && stored.IsComplete {
		return stored.BackupID, nil
	}
	options.Timestamp = s.Timestamp
	result, err := backup.Create(ctx, a.cluster, substore, options)
	return result.BackupID, err
}

// deleteUnusedObjects lists the substores before it reads the manifest. By rule A4, one that the
// manifest then lacks is never used again, however long this process is paused.
func deleteUnusedObjects(ctx context.Context, store objectstore.Store) error {
	names, err := store.ListObjects(ctx)
	if err != nil {
		return err
	}
	m, _, err := readManifest(ctx, store)
	if err != nil {
		return err
	}
	for _, name := range names {
		name = strings.TrimSuffix(name, "/")
		runIndex := slices.IndexFunc(m.Runs, func(r run) bool { return r.getName() == name })
		switch {
		case runIndex >= 0:
			err = deleteUnusedSegments(ctx, store.OpenSubstore(name), m, runIndex)
		case substorePattern.MatchString(name) && !slices.ContainsFunc(m.Snapshots, func(s snapshot) bool { return s.getName() == name }):
			err = store.DeleteSubstore(ctx, name)
		}
		if err != nil {
			return fmt.Errorf("prune %s: %w", name, err)
		}
	}
	return nil
}

// deleteUnusedSegments deletes the pruned segments of a run, and those that it wrote but did not publish before its end.
func deleteUnusedSegments(ctx context.Context, substore objectstore.Store, m *manifest, runIndex int) error {
	names, err := substore.ListObjects(ctx)
	if err != nil {
		return err
	}
	return objectstore.DeleteObjects(ctx, substore, slices.DeleteFunc(names, func(name string) bool {
		var number uint64
		_, err := fmt.Sscanf(name, segmentNameFormat, &number)
		return err != nil || (number >= m.getFirstSegment() && m.findRunIndex(number) == runIndex)
	}))
}
