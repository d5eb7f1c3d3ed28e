package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// closedQueueDelay is high, because a closed cluster has no other client to spare.
const closedQueueDelay = 250 * time.Millisecond

// RestoreResult describes a restore after one command has done its share.
type RestoreResult struct {
	Manifest
	// UnfinishedParts is empty if the cluster is open.
	UnfinishedParts []int `json:"unfinished_parts,omitempty"`
	// WasOpen is set if the cluster already equalled the backup, so nothing was written.
	WasOpen bool `json:"already_open,omitzero"`
}

// targetState is how a restore finds its cluster.
type targetState int

const (
	// targetOpen has rows, or its restore of a backup without rows has ended, so it is only compared.
	targetOpen targetState = iota
	// targetEmpty was closed by this command.
	targetEmpty
	// targetStarted may have rows from another command of this restore.
	targetStarted
)

// Restore writes the backup into an empty cluster, or finishes its interrupted
// restore. The cluster rejects other clients from before the first write until
// it has been read back and found equal to the backup. A cluster that already
// equals the backup is left as it is. Rows keep their commit timestamps, and the
// cluster time advances above them all.
func (s *Source) Restore(ctx context.Context, cluster *bulk.Cluster) error {
	_, err := s.RestorePart(ctx, cluster)
	return err
}

// RestorePart is Restore for the share that VerifyPart selected. The command that finishes the last part opens the cluster.
func (s *Source) RestorePart(ctx context.Context, cluster *bulk.Cluster) (RestoreResult, error) {
	result := RestoreResult{Manifest: s.Manifest}
	if ID(cluster.ID) == s.ClusterID {
		// It would report transactions after the snapshot as committed.
		return result, fmt.Errorf("the backup was taken from this cluster, cluster_id=%v; restore into a new cluster", s.ClusterID)
	}
	target, err := s.closeCluster(ctx, cluster)
	if err != nil {
		return result, err
	}
	if target == targetOpen {
		result.WasOpen = true
		return result, s.compareOpenCluster(ctx, cluster)
	}
	watched, stopWatching := cluster.WatchRestore(ctx, errSuperseded, s.hasEnded)
	defer stopWatching()
	result.UnfinishedParts, err = s.restoreIntoClosedCluster(ctx, watched, cluster.Config, target)
	if err != nil {
		return result, s.describeFailure(watched, cluster, err)
	}
	return result, nil
}

func (s *Source) hasEnded(state *parakvv1.GetRestoreResponse) bool {
	return state != nil && !s.isRunning(state)
}

func (s *Source) isRunning(state *parakvv1.GetRestoreResponse) bool {
	return ID(state.GetRestoreId()) == s.BackupID
}

// closeCluster closes an empty cluster, or joins the restore that has closed it.
func (s *Source) closeCluster(ctx context.Context, cluster *bulk.Cluster) (targetState, error) {
	state, err := cluster.GetRestoreState(ctx)
	if err != nil {
		return 0, err
	}
	target, scanStartedAt := targetStarted, time.Now()
	if state.RestoreId == 0 {
		// A cluster that is in use must not be closed, even for a moment.
		watched, stopWatching := cluster.WatchRestore(ctx, errClosedMeanwhile, s.isRunning)
		hasRows, err := checkForRows(watched, cluster, kv.Span{})
		stopWatching()
		switch {
		case errors.Is(context.Cause(watched), errClosedMeanwhile):
		case err != nil:
			return 0, err
		case hasRows && s.OnRowsRestored != nil:
			return 0, errors.New("a restore needs an empty cluster, and nothing was written")
		case hasRows || (s.RowCount == 0 && s.OnRowsRestored == nil && ID(state.EndedRestoreId) == s.BackupID):
			return targetOpen, nil
		case s.part.isWhole() && s.OnRowsRestored == nil:
			// Otherwise another part or a second follower may already be writing.
			target = targetEmpty
		}
	}
	if err := bulk.CheckRestoreTarget(state); err != nil {
		return 0, err
	}
	err = cluster.CloseForRestore(ctx, uint64(s.BackupID), s.SnapshotTimestamp, time.Since(scanStartedAt))
	if err == nil {
		return target, nil
	}
	if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
		return 0, s.describeFailure(ctx, cluster, err)
	}
	// The node's check for rows may have found those of another part.
	if state, _ := cluster.GetRestoreState(ctx); s.isRunning(state) {
		return targetStarted, nil
	}
	return 0, err
}

// compareOpenCluster succeeds only if the cluster has all rows of the backup and its Configuration. The restore of
// an open cluster may have been abandoned, so the files of one part prove nothing.
func (s *Source) compareOpenCluster(ctx context.Context, cluster *bulk.Cluster) (err error) {
	whole := s
	if !s.part.isWhole() {
		whole, err = Verify(ctx, s.store, cluster.Parallelism, cluster.OnProgress)
	}
	if err == nil {
		err = whole.compareCluster(ctx, cluster)
	}
	if errors.Is(err, errMismatch) {
		return fmt.Errorf("a restore needs an empty cluster, and nothing was written: %w", err)
	} else if err != nil {
		return err
	}
	return s.Configuration.compareWithCluster(ctx, cluster)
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
	return ID(state.RestoreId), cluster.SendRestoreState(ctx, &parakvv1.SetRestoreRequest{RestoreId: state.RestoreId, Abandoned: true})
}

// ConnectAsRestore returns a connection that a cluster admits while it is closed for restoreID.
func ConnectAsRestore(ctx context.Context, config bulk.Config, restoreID ID) (*bulk.Cluster, error) {
	config.Client.RestoreID, config.QueueDelay = uint64(restoreID), max(config.QueueDelay, closedQueueDelay)
	return bulk.Connect(ctx, config)
}

// restoreIntoClosedCluster opens the cluster unless other parts are unfinished. watched ends with the restore.
func (s *Source) restoreIntoClosedCluster(ctx, watched context.Context, config bulk.Config, target targetState) (unfinishedParts []int, err error) {
	cluster, err := ConnectAsRestore(watched, config, s.BackupID)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	// A command with another part count or Until fails here, before its work.
	if _, err := s.recordPart(watched, cluster, false); err != nil {
		return nil, err
	}
	if err := s.writeRows(watched, cluster, target); err != nil {
		return nil, err
	}
	if err := s.compareCluster(watched, cluster); err != nil {
		return nil, err
	}
	unfinishedParts, err = s.recordPart(ctx, cluster, true)
	if err != nil || len(unfinishedParts) > 0 {
		return unfinishedParts, err
	}
	if s.OnRowsRestored != nil {
		return nil, s.OnRowsRestored(watched, cluster)
	}
	// The snapshot is at or above all commits of the restore.
	snapshot, err := cluster.DB.OpenSnapshot(watched, nil)
	if err == nil {
		err = s.Configuration.ApplyTo(watched, cluster, s.BackupID, nil)
	}
	if err == nil {
		return nil, cluster.FinishRestore(ctx, uint64(s.BackupID), snapshot.GetTimestamp(), s.clockSteps.ComputeAgeTimestamp(s.SnapshotTimestamp, s.Configuration))
	}
	if !s.part.isWhole() && ctx.Err() == nil {
		// Two parts that finish together can both find all parts finished.
		if state, _ := cluster.GetRestoreState(ctx); s.hasEnded(state) {
			return nil, s.Configuration.compareWithCluster(ctx, cluster)
		}
	}
	return nil, err
}

// recordPart returns the parts that are unfinished after this call.
func (s *Source) recordPart(ctx context.Context, cluster *bulk.Cluster, isFinished bool) (unfinishedParts []int, err error) {
	if s.part.isWhole() {
		return nil, nil
	}
	var finishedMask uint64
	if isFinished {
		finishedMask = 1 << (s.part.Number - 1)
	}
	finishedMask, err = cluster.RecordRestoreParts(ctx, &parakvv1.RecordRestorePartsRequest{
		RestoreId: uint64(s.BackupID), PartCount: uint32(s.part.Count), FinishedPartMask: finishedMask, UntilTimestamp: s.Until,
	})
	if err != nil {
		return nil, err
	}
	for index := range s.part.Count {
		if finishedMask&(1<<index) == 0 {
			unfinishedParts = append(unfinishedParts, index+1)
		}
	}
	return unfinishedParts, nil
}

func (s *Source) writeRows(ctx context.Context, cluster *bulk.Cluster, target targetState) (err error) {
	var isStarted map[int]bool
	if target == targetStarted {
		isStarted, err = s.findStartedFiles(ctx, cluster)
	} else {
		err = requireNoRows(ctx, cluster)
	}
	if err != nil {
		return err
	}
	writer := &bulk.Writer{Cluster: cluster}
	return s.visitBlocks(ctx, cluster, "restoring", s.files, func(ctx context.Context, file dataFile, b *block) (err error) {
		rows := b.rows
		if isStarted[file.number] {
			rows, err = findMissingRows(ctx, cluster, b)
		}
		if err != nil {
			return err
		}
		return writer.WriteRows(ctx, rows)
	})
}

func requireNoRows(ctx context.Context, cluster *bulk.Cluster) error {
	hasRows, err := checkForRows(ctx, cluster, kv.Span{})
	if hasRows {
		return errors.New("another client wrote to the cluster as the restore began, and nothing was restored")
	}
	return err
}
