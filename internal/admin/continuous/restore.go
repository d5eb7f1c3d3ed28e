package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// RestoreOptions configures Source.Restore.
type RestoreOptions struct {
	// Until is the timestamp to restore. The default is the recovery point at the first command.
	Until client.Timestamp
	// Follows makes the cluster a standby, which replays the backup until a promotion. Until must be zero.
	Follows bool
	// Part is the share of the snapshot that this process loads. The process that finishes the last one replays the changes.
	Part backup.Part
	// SkipsSettings keeps the cluster's own settings and expiry rules.
	SkipsSettings bool
	Origin        Origin
	// OnPosition may be nil. It receives the timestamp through which the cluster has all commits, after each step.
	OnPosition func(client.Timestamp)
}

// RestoreResult describes a cluster after Restore or Promote.
type RestoreResult struct {
	BackupID backup.ID `json:"backup_id"`
	// RestoredThrough is the timestamp of the source cluster whose state the cluster had when it opened. It is zero while there are UnfinishedParts.
	RestoredThrough client.Timestamp `json:"restored_through,string"`
	UnfinishedParts []int            `json:"unfinished_parts,omitempty"`
}

// Restore gives an empty cluster the state that the source cluster had at a timestamp, or continues that after an
// interruption. The cluster refuses other clients until it has exactly that state. On a standby, Restore returns once it is promoted.
func (s *Source) Restore(ctx context.Context, cluster *bulk.Cluster, options RestoreOptions) (RestoreResult, error) {
	result := RestoreResult{BackupID: s.manifest.BackupID}
	state, err := cluster.GetRestoreState(ctx)
	if err != nil {
		return result, err
	}
	switch {
	case backup.ID(state.RestoreId) == result.BackupID:
	case backup.ID(state.EndedRestoreId) == result.BackupID:
		return result, fmt.Errorf("the restore of backup_id=%v into this cluster has ended, with restored_through=%d; restore into a new cluster", result.BackupID, state.RestoredThrough)
	default:
		result.UnfinishedParts, err = s.restoreSnapshot(ctx, cluster, backup.ID(state.RestoreId), options)
		if err != nil || len(result.UnfinishedParts) > 0 {
			return result, err
		}
	}
	result.RestoredThrough, err = runReplay(ctx, cluster, result.BackupID, func(ctx context.Context, r *replay) error {
		r.source, r.onPosition = s, options.OnPosition
		return s.adoptOptions(ctx, r.row, options)
	})
	if err == nil && options.Until != 0 && result.RestoredThrough != options.Until {
		err = fmt.Errorf("another command has opened the cluster at restored_through=%d instead of until=%d", result.RestoredThrough, options.Until)
	}
	return result, err
}

// adoptOptions moves the limit to options.Until. It never removes the limit, so a restarted follower cannot undo a promotion.
func (s *Source) adoptOptions(ctx context.Context, row *progressRow, options RestoreOptions) error {
	switch {
	case options.Until == 0 && !options.Follows && row.Limit == 0:
		return errors.New("the cluster is a standby; pass --follow to continue, or run `parakv promote`")
	case options.Until == 0 || options.Until == row.Limit:
	case options.Until < row.Target:
		return fmt.Errorf("until=%s is below target=%s, whose changes the cluster may already have; restore into a new cluster",
			FormatTimestamp(options.Until), FormatTimestamp(row.Target))
	case options.Until > s.manifest.RecoveryPoint:
		return s.manifest.checkRestorable(options.Until)
	}
	return row.editProgress(ctx, func(p *progress) {
		p.Limit, p.Origin, p.SkipsSettings = cmp.Or(options.Until, p.Limit), options.Origin, p.SkipsSettings || options.SkipsSettings
	})
}

// restoreSnapshot leaves the cluster in the replay stage, unless other parts are unfinished. closedID is zero for an open cluster.
func (s *Source) restoreSnapshot(ctx context.Context, cluster *bulk.Cluster, closedID backup.ID, options RestoreOptions) (unfinishedParts []int, err error) {
	limit := cmp.Or(options.Until, s.manifest.RecoveryPoint)
	start, err := s.manifest.selectSnapshot(closedID, limit)
	if err != nil {
		return nil, err
	}
	if closedID != 0 {
		isLoaded, err := s.checkForProgressRow(ctx, cluster, start)
		if err != nil {
			return nil, err
		}
		if isLoaded {
			return nil, s.startReplay(ctx, cluster, start)
		}
	}
	if !options.Follows && options.Part.Number <= 1 {
		if _, err := s.verifySegments(ctx, start, limit, cluster.OnProgress); err != nil {
			return nil, err
		}
	}
	rows, err := s.verifySnapshot(ctx, start, options.Part, cluster.Parallelism, cluster.OnProgress)
	if err != nil {
		return nil, err
	}
	rows.Until = uint64(options.Until)
	if options.Follows {
		rows.Until = math.MaxUint64
	}
	rows.OnRowsRestored = func(ctx context.Context, admitted *bulk.Cluster) error {
		return s.createProgressRow(ctx, admitted, makeFirstProgress(start, limit, options))
	}
	result, err := rows.RestorePart(ctx, cluster)
	if err == nil && len(result.UnfinishedParts) == 0 {
		return nil, s.startReplay(ctx, cluster, start)
	}
	if err != nil && ctx.Err() == nil && s.isReplayStarted(ctx, cluster) {
		return nil, nil
	}
	return result.UnfinishedParts, err
}

func makeFirstProgress(start *snapshot, limit client.Timestamp, options RestoreOptions) progress {
	first := progress{
		FormatVersion: formatVersion, Position: start.Timestamp, Target: start.Timestamp, Segment: start.FirstSegment,
		Configuration: start.Configuration, SkipsSettings: options.SkipsSettings, Origin: options.Origin,
	}
	if !options.Follows {
		first.Limit = limit
	}
	return first
}

// createProgressRow keeps the row of another process that has also finished the snapshot.
func (s *Source) createProgressRow(ctx context.Context, admitted *bulk.Cluster, first progress) error {
	row := &progressRow{cluster: admitted, key: getProgressKey(s.manifest.BackupID)}
	err := row.editProgress(ctx, func(p *progress) { *p = first })
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// selectSnapshot returns the snapshot for which the cluster is closed, or else the last one from which limit can be reached.
func (m *manifest) selectSnapshot(closedID backup.ID, limit client.Timestamp) (*snapshot, error) {
	if err := m.checkRestorable(limit); err != nil {
		return nil, err
	}
	if closedID == 0 {
		return &m.Snapshots[m.findSnapshotIndex(limit)], nil
	}
	index := slices.IndexFunc(m.Snapshots, func(s snapshot) bool { return s.BackupID == closedID && s.Timestamp <= limit })
	if index < 0 {
		return nil, fmt.Errorf("the cluster holds an unfinished restore of backup_id=%v, which is no snapshot of this location at or below timestamp=%d; "+
			"restore into a new cluster", closedID, limit)
	}
	return &m.Snapshots[index], nil
}

// checkForProgressRow reports whether a command has loaded the snapshot. It ends if another one starts the replay meanwhile.
func (s *Source) checkForProgressRow(ctx context.Context, cluster *bulk.Cluster, start *snapshot) (bool, error) {
	watched, stopWatching := cluster.WatchRestore(ctx, errEnded, func(state *parakvv1.GetRestoreResponse) bool {
		return state != nil && backup.ID(state.RestoreId) != start.BackupID
	})
	defer stopWatching()
	admitted, err := backup.ConnectAsRestore(ctx, cluster.Config, start.BackupID)
	if err != nil {
		return false, err
	}
	defer admitted.Close()
	row, err := readProgressRow(watched, admitted, s.manifest.BackupID)
	if errors.Is(context.Cause(watched), errEnded) {
		return true, nil
	}
	return row.exists(), err
}

// startReplay needs the progress row to exist. It may be repeated.
func (s *Source) startReplay(ctx context.Context, cluster *bulk.Cluster, start *snapshot) error {
	err := cluster.AdvanceRestore(ctx, &parakvv1.AdvanceRestoreRequest{
		RestoreId: uint64(s.manifest.BackupID), SnapshotRestoreId: uint64(start.BackupID), RestoredThrough: parakvv1.UnfinishedReplay,
	})
	if err != nil && s.isReplayStarted(ctx, cluster) {
		return nil
	}
	return err
}

// isReplayStarted tells whether another process has overtaken this one, which explains its failure.
func (s *Source) isReplayStarted(ctx context.Context, cluster *bulk.Cluster) bool {
	state, _ := cluster.GetRestoreState(ctx)
	return backup.ID(cmp.Or(state.GetRestoreId(), state.GetEndedRestoreId())) == s.manifest.BackupID
}

// AbandonRestore is backup.AbandonRestore for any kind of backup. It deletes a progress row only
// once the cluster is open, because its absence from a closed one means that the replay has finished.
func AbandonRestore(ctx context.Context, cluster *bulk.Cluster) (backup.ID, error) {
	id, err := backup.AbandonRestore(ctx, cluster)
	if err != nil {
		return 0, err
	}
	row, err := cluster.DB.Get(ctx, getProgressKey(id))
	if err == nil && row.Exists {
		_, err = cluster.DB.CommitBatch(ctx, client.Delete(getProgressKey(id)))
	}
	if err != nil {
		cluster.ReportWarning(fmt.Errorf("key=%q may remain from the restore: %w", getProgressKey(id), err))
	}
	return id, nil
}
