package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// errMismatch marks a cluster whose rows are not those of the backup.
var errMismatch = errors.New("the cluster differs from the backup")

// Restore writes the backup into an empty cluster, or finishes its interrupted
// restore. The cluster rejects other clients from before the first write until
// it has been read back and found equal to the backup. A cluster that already
// equals the backup is left as it is. Rows keep their commit timestamps, and the
// cluster time advances above them all.
func (s *Source) Restore(ctx context.Context, cluster *bulk.Cluster) error {
	if ID(cluster.ID) == s.ClusterID {
		// It would report transactions after the snapshot as committed.
		return fmt.Errorf("the backup was taken from this cluster, cluster_id=%v; restore into a new cluster", s.ClusterID)
	}
	state, err := cluster.GetRestoreState(ctx)
	if err != nil {
		return err
	}
	isResumed, scanStartedAt := state.RestoreId != 0, time.Now()
	if !isResumed {
		// A cluster that is in use must not be closed, even for a moment.
		hasRows, err := checkForRows(ctx, cluster)
		if err != nil {
			return err
		}
		if hasRows || s.RowCount == 0 {
			if err = s.compareCluster(ctx, cluster); errors.Is(err, errMismatch) {
				err = fmt.Errorf("a restore needs an empty cluster, and nothing was written: %w", err)
			}
			return err
		}
	}
	if err := cluster.CloseForRestore(ctx, uint64(s.BackupID), s.SnapshotTimestamp, time.Since(scanStartedAt)); err != nil {
		if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
			return s.describeFailure(ctx, cluster, err)
		}
		return err
	}
	watched, stopWatching := s.watchRestore(ctx, cluster)
	endTimestamp, err := s.restoreIntoClosedCluster(watched, cluster.Config, isResumed)
	if stopWatching(); err != nil {
		return s.describeFailure(watched, cluster, err)
	}
	return cluster.SetRestore(ctx, uint64(s.BackupID), false, endTimestamp)
}

// AbandonRestore opens a cluster with the rows that its unfinished restore has
// written, and returns the ID of that backup.
func AbandonRestore(ctx context.Context, cluster *bulk.Cluster) (ID, error) {
	state, err := cluster.GetRestoreState(ctx)
	if err != nil {
		return 0, err
	}
	if state.RestoreId == 0 {
		return 0, errors.New("the cluster has no unfinished restore")
	}
	return ID(state.RestoreId), cluster.SetRestore(ctx, state.RestoreId, false, 0)
}

// restoreIntoClosedCluster returns a timestamp at or above all commits of the restore.
func (s *Source) restoreIntoClosedCluster(ctx context.Context, config bulk.Config, isResumed bool) (client.Timestamp, error) {
	config.Client.RestoreID = uint64(s.BackupID)
	cluster, err := bulk.Connect(ctx, config)
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	if err := s.writeAndCompareRows(ctx, cluster, isResumed); err != nil {
		return 0, err
	}
	snapshot, err := cluster.DB.OpenSnapshot(ctx, nil)
	if err != nil {
		return 0, err
	}
	return snapshot.GetTimestamp(), nil
}

func (s *Source) writeAndCompareRows(ctx context.Context, cluster *bulk.Cluster, isResumed bool) error {
	switch hasRows, err := checkForRows(ctx, cluster); {
	case err != nil:
		return err
	case hasRows && !isResumed:
		return errors.New("another client wrote to the cluster as the restore began, and nothing was restored")
	case hasRows:
		if err := s.checkForForeignRows(ctx, cluster); err != nil {
			return err
		}
	}
	writer := &bulk.Writer{Cluster: cluster}
	tracker := bulk.NewTracker("restoring", s.ByteCount, cluster.OnProgress)
	if err := s.visitBlocks(ctx, cluster.Parallelism, tracker, func(ctx context.Context, b *block) (err error) {
		rows := b.rows
		if isResumed {
			if rows, err = findMissingRows(ctx, cluster, b); err != nil {
				return err
			}
		}
		return writer.WriteRows(ctx, rows)
	}); err != nil {
		return err
	}
	return s.compareCluster(ctx, cluster)
}

func checkForRows(ctx context.Context, cluster *bulk.Cluster) (bool, error) {
	for _, err := range cluster.DB.Scan(ctx, client.Span{}, client.ScanOptions{Limit: 1}) {
		return err == nil, err
	}
	return false, nil
}

// checkForForeignRows fails with errMismatch if the cluster has a row that the backup lacks.
func (s *Source) checkForForeignRows(ctx context.Context, cluster *bulk.Cluster) error {
	tracker := bulk.NewTracker("checking the restored rows", s.ByteCount, cluster.OnProgress)
	return s.visitBlocks(ctx, cluster.Parallelism, tracker, func(ctx context.Context, b *block) error {
		_, err := findMissingRows(ctx, cluster, b)
		return err
	})
}

// compareCluster fails with errMismatch unless the cluster has exactly the backup's rows.
func (s *Source) compareCluster(ctx context.Context, cluster *bulk.Cluster) error {
	tracker := bulk.NewTracker("comparing the cluster", s.ByteCount, cluster.OnProgress)
	return s.visitBlocks(ctx, cluster.Parallelism, tracker, func(ctx context.Context, b *block) error {
		missing, err := findMissingRows(ctx, cluster, b)
		if err == nil && len(missing) > 0 {
			err = fmt.Errorf("%w: it lacks key=%.80q", errMismatch, missing[0].Key)
		}
		return err
	})
}

// findMissingRows returns the rows of a block that the cluster lacks. Any other
// difference within the block's span is errMismatch.
func findMissingRows(ctx context.Context, cluster *bulk.Cluster, b *block) (missing []bulk.Row, err error) {
	snapshot, err := cluster.DB.OpenSnapshot(ctx, []client.Span{client.Span(b.span)})
	if err != nil {
		return nil, err
	}
	expected := b.rows
	err = cluster.ReadSpan(ctx, snapshot, b.span, func(page bulk.Page) error {
		for _, stored := range page.Rows {
			for len(expected) > 0 && bytes.Compare(expected[0].Key, stored.Key) < 0 {
				missing, expected = append(missing, expected[0]), expected[1:]
			}
			switch {
			case len(expected) == 0 || !bytes.Equal(expected[0].Key, stored.Key):
				return fmt.Errorf("%w: it has the additional key=%.80q", errMismatch, stored.Key)
			case !bytes.Equal(expected[0].Value, stored.Value):
				return fmt.Errorf("%w: it has another value for key=%.80q", errMismatch, stored.Key)
			case b.hasCommitTimestamps() && stored.CommitTimestamp != expected[0].CommitTimestamp:
				return fmt.Errorf("%w: it has commit_timestamp=%d for key=%.80q, expected %d", errMismatch, stored.CommitTimestamp, stored.Key, expected[0].CommitTimestamp)
			}
			expected = expected[1:]
		}
		return nil
	})
	return append(missing, expected...), err
}
