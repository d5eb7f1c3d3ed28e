package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// RestoreOptions configures Source.Restore.
type RestoreOptions struct {
	// Until is the timestamp to restore. The default is the recovery point.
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

func (o *RestoreOptions) getKind() commandKind {
	switch {
	case o.Follows:
		return kindFollower
	case o.Until != 0:
		return kindUntil
	default:
		return kindRestore
	}
}

// RestoreResult describes a cluster after Restore or Promote.
type RestoreResult struct {
	BackupID backup.ID `json:"backup_id"`
	// RestoredThrough is the timestamp of the source cluster whose state the cluster had when it opened. It is zero while there are UnfinishedParts.
	RestoredThrough client.Timestamp `json:"restored_through,string"`
	// HistoryStart is the first position of the cluster's own change feed.
	HistoryStart    client.Timestamp `json:"history_start,string"`
	UnfinishedParts []int            `json:"unfinished_parts,omitempty"`
	// WasOpen is set if an earlier command had opened the cluster, so nothing was replayed.
	WasOpen bool `json:"already_open,omitzero"`
}

// Restore gives an empty cluster the state that the source cluster had at a timestamp, or continues that after an
// interruption. The cluster refuses other clients until it has exactly that state. On a standby, Restore returns once it is promoted.
func (s *Source) Restore(ctx context.Context, cluster *bulk.Cluster, options RestoreOptions) (RestoreResult, error) {
	result := RestoreResult{BackupID: s.manifest.BackupID}
	state, err := cluster.GetRestoreState(ctx)
	if err != nil {
		return result, err
	}
	// A standby follows anyway, because only its opening needs the version.
	if err := bulk.CheckRulesAreRestorable(state, len(s.manifest.Configuration.ExpiryRules)); err != nil && !options.SkipsSettings {
		cluster.ReportWarning(fmt.Errorf("the cluster cannot open yet: %w", err))
	}
	switch {
	case backup.ID(state.RestoreId) == result.BackupID:
		if err := s.checkRestoredHistory(ctx, cluster, 0, options); err != nil {
			return result, err
		}
	case backup.ID(state.EndedRestoreId) == result.BackupID:
		return result, fmt.Errorf("the restore of backup_id=%v into this cluster has ended, with restored_through=%d; restore into a new cluster", result.BackupID, state.RestoredThrough)
	default:
		result.UnfinishedParts, err = s.restoreSnapshot(ctx, cluster, backup.ID(state.RestoreId), options)
		if err != nil && state.RestoreId == 0 && s.isClosedForOtherSnapshot(ctx, cluster, options) {
			return s.Restore(ctx, cluster, options)
		}
		if err != nil || len(result.UnfinishedParts) > 0 {
			return result, err
		}
	}
	requested := &Source{store: s.store, manifest: s.manifest}
	result, err = runReplay(ctx, cluster, result.BackupID, func(ctx context.Context, r *replay) error {
		r.source, r.onPosition = s, options.OnPosition
		if !r.row.exists() {
			return requested.checkFinishedReplay(ctx, r, options)
		}
		if !options.Follows {
			if err := r.checkOpening(ctx, options.SkipsSettings); err != nil {
				return err
			}
		}
		return s.adoptOptions(ctx, r.row, options)
	})
	if err != nil {
		return result, err
	}
	return result, requested.checkRestoredThrough(ctx, result.RestoredThrough, options)
}

// isClosedForOtherSnapshot tells whether a process that began at the same time has chosen another snapshot, which this one can join.
func (s *Source) isClosedForOtherSnapshot(ctx context.Context, cluster *bulk.Cluster, options RestoreOptions) bool {
	chosen, err := s.manifest.selectSnapshot(0, cmp.Or(options.Until, s.manifest.RecoveryPoint))
	state, _ := cluster.GetRestoreState(ctx)
	return err == nil && state.GetRestoreId() != 0 && backup.ID(state.RestoreId) != chosen.BackupID && s.refreshManifest(ctx) == nil
}

// checkRestoredThrough fails if another command has ended the replay at a timestamp that options do not ask for.
func (s *Source) checkRestoredThrough(ctx context.Context, restoredThrough client.Timestamp, options RestoreOptions) error {
	switch kind := options.getKind(); {
	case kind == kindRestore:
		return s.checkNoCommitAfter(ctx, restoredThrough)
	case kind == kindUntil && restoredThrough != options.Until:
		return fmt.Errorf("another command has ended the replay at restored_through=%d instead of until=%d; restore into a new cluster", restoredThrough, options.Until)
	default:
		return nil
	}
}

// checkFinishedReplay decides whether this command may open a closed cluster whose replay an earlier one has finished.
func (s *Source) checkFinishedReplay(ctx context.Context, r *replay, options RestoreOptions) error {
	position, err := r.readFinalPosition(ctx)
	if err != nil {
		return err
	}
	if options.Follows {
		// The opening ends ctx.
		err = cmp.Or(timers.SleepFor(ctx, openingTimeout), fmt.Errorf("the cluster is no standby: its replay has ended at restored_through=%d; follow into a new cluster", position))
	} else {
		err = s.checkRestoredThrough(ctx, position, options)
	}
	if err != nil {
		return fmt.Errorf("%w, or open this one with --until %d", err, position)
	}
	return nil
}

// adoptOptions never removes the limit, so a restarted follower cannot undo a promotion.
func (s *Source) adoptOptions(ctx context.Context, row *progressRow, options RestoreOptions) error {
	limit, kind, err := row.selectLimit(options.getKind(), cmp.Or(options.Until, s.manifest.RecoveryPoint))
	if err != nil {
		return err
	}
	if options.Until > s.manifest.RecoveryPoint && options.Until != row.Limit {
		return s.manifest.checkRestorable(options.Until)
	}
	return row.editProgress(ctx, func(p *progress) {
		p.Limit, p.LimitKind, p.Origin = limit, kind, options.Origin
		if !options.Follows || limit == 0 {
			p.SkipsSettings = options.SkipsSettings
		}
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
			if err := s.checkRestoredHistory(ctx, cluster, start.Timestamp, options); err != nil {
				return nil, err
			}
			return nil, s.startReplay(ctx, cluster, start)
		}
	}
	rows, err := s.verifyRestore(ctx, cluster, start, limit, options)
	// The parts of a restore could choose different snapshots.
	for isSnapshotDamage(err) && errors.As(err, &snapshotError{}) && closedID == 0 && options.Part.Count <= 1 {
		index := s.manifest.findSnapshotIndex(start.Timestamp - 1)
		if index < 0 {
			break
		}
		cluster.ReportWarning(fmt.Errorf("the restore starts from an earlier snapshot: %w", err))
		start = &s.manifest.Snapshots[index]
		rows, err = s.verifyRestore(ctx, cluster, start, limit, options)
	}
	if err != nil {
		return nil, s.describePruning(ctx, start, err)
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
	return result.UnfinishedParts, s.describePruning(ctx, start, err)
}

// snapshotError is a failed verification of a snapshot, as opposed to that of the segments.
type snapshotError struct{ error }

func (e snapshotError) Unwrap() error { return e.error }

// verifyRestore reads what this process needs to reach limit from start.
func (s *Source) verifyRestore(ctx context.Context, cluster *bulk.Cluster, start *snapshot, limit client.Timestamp, options RestoreOptions) (*backup.Source, error) {
	if err := s.checkRestoredHistory(ctx, cluster, start.Timestamp, options); err != nil {
		return nil, err
	}
	if !options.Follows && options.Part.Number <= 1 {
		if _, err := s.verifySegments(ctx, start, limit, cluster.OnProgress); err != nil {
			return nil, err
		}
	}
	rows, err := s.verifySnapshot(ctx, start, options.Part, cluster.Parallelism, cluster.OnProgress)
	if err != nil {
		return nil, snapshotError{err}
	}
	return rows, nil
}

// describePruning names the cause if failure is a missing file of a snapshot that was pruned meanwhile.
func (s *Source) describePruning(ctx context.Context, start *snapshot, failure error) error {
	if errors.Is(failure, fs.ErrNotExist) && s.refreshManifest(ctx) == nil && s.manifest.Snapshots[0].Timestamp > start.Timestamp {
		return fmt.Errorf("%s was pruned during the restore; run the backup with a longer --retention, and restore into a new cluster: %w", start.getName(), failure)
	}
	return failure
}

func makeFirstProgress(start *snapshot, limit client.Timestamp, options RestoreOptions) progress {
	first := progress{
		FormatVersion: formatVersion, Position: start.Timestamp, Target: start.Timestamp, Segment: start.FirstSegment,
		Configuration: start.Configuration, SkipsSettings: options.SkipsSettings, Origin: options.Origin,
	}
	if !options.Follows {
		first.Limit, first.LimitKind = limit, options.getKind()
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
