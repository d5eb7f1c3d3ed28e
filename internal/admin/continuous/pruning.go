package continuous

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// substorePattern matches the names of snapshots and runs. Pruning leaves all others alone.
var substorePattern = regexp.MustCompile("^(" + snapshotPrefix + "[0-9]+|" + runPrefix + "[0-9a-f]{16})$")

// pruneLocation keeps every timestamp within the retention restorable. It changes the manifest within writing.
func (k *snapshotKeeper) pruneLocation(ctx, writing context.Context) error {
	expiredCount, err := k.countPrunableSnapshots(ctx)
	if expiredCount > 0 {
		k.hasUnusedObjects = true
		err = k.writer.editManifest(writing, func(m *manifest) { m.removeFirstSnapshots(expiredCount) })
	}
	if err == nil && k.hasUnusedObjects {
		err = deleteUnusedObjects(ctx, k.store)
		k.hasUnusedObjects = err != nil
	}
	return err
}

// countPrunableSnapshots keeps rules A6 and A7. It returns how many of the first snapshots are expired, and precede an intact one.
func (k *snapshotKeeper) countPrunableSnapshots(ctx context.Context) (int, error) {
	m := k.writer.getManifest()
	steps, stepsThrough := k.watcher.getClockSteps()
	now := steps.DiscountCorrections(min(m.RecoveryPoint, stepsThrough), k.Retention)
	for index := m.countExpiredSnapshots(now, k.Retention); index > 0; index-- {
		candidate := &m.Snapshots[index]
		if k.isDamaged[candidate.BackupID] {
			continue
		}
		_, err := (&Source{store: k.store}).verifySnapshot(ctx, candidate, backup.Part{}, k.cluster.Parallelism, nil)
		switch {
		case err == nil:
			return index, nil
		case !isSnapshotDamage(err):
			return 0, fmt.Errorf("verify a snapshot before the earlier ones are pruned: %w", err)
		}
		k.isDamaged[candidate.BackupID] = true
		k.cluster.ReportWarning(fmt.Errorf("an earlier snapshot is kept beyond the retention, because this one is damaged: %w", err))
	}
	return 0, nil
}

func isSnapshotDamage(err error) bool {
	return backup.IsDamage(err) || errors.Is(err, errOtherSnapshot)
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
