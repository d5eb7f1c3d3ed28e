package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	pollInterval = 200 * time.Millisecond
	// clockLead is how far above a target the cluster time is raised, so that a standby with a late clock rarely changes its directory.
	clockLead = time.Second
	// clockStepsTimeout keeps a lost location from delaying the opening.
	clockStepsTimeout = 5 * time.Second
	// openingTimeout is how long a follower waits for the command that has deleted the row.
	openingTimeout = 5 * time.Second
)

var errEnded = errors.New("another command has opened the cluster")

// replay is the part of one process in the replay stage. Any number of them may run at once.
type replay struct {
	backupID backup.ID
	// cluster is admitted with backupID.
	cluster *bulk.Cluster
	row     *progressRow
	// source is nil in a process that leaves the rounds to others.
	source *Source
	// round is the last one that this process has read.
	round *round
	// onPosition may be nil.
	onPosition func(client.Timestamp)
	tracker    *bulk.Tracker
	// sourcelessDeadline ends the wait of a process without a source.
	sourcelessDeadline time.Time
	// nextEndCheckAt is when a standby without new segments asks whether its backup has ended, or zero.
	nextEndCheckAt time.Time
}

// runReplay returns once the cluster is open. It first calls prepare, which may edit the progress and set the source, and repeats
// that call if another process changes the row meanwhile. If the row is absent then, prepare decides only whether the cluster may open.
func runReplay(ctx context.Context, cluster *bulk.Cluster, backupID backup.ID, prepare func(context.Context, *replay) error) (RestoreResult, error) {
	watched, stopWatching := cluster.WatchRestore(ctx, errEnded, func(state *parakvv1.GetRestoreResponse) bool {
		return state != nil && (backup.ID(state.RestoreId) != backupID || bulk.CheckRestoreTarget(state) != nil)
	})
	defer stopWatching()
	admitted, err := backup.ConnectAsRestore(watched, cluster.Config, backupID)
	r := &replay{backupID: backupID, cluster: admitted, row: &progressRow{cluster: admitted, key: getProgressKey(backupID)}}
	if err == nil {
		defer admitted.Close()
		err = r.runSteps(watched, prepare)
	}
	state, stateErr := cluster.GetRestoreState(ctx)
	switch {
	case err != nil && (stateErr != nil || backup.ID(state.RestoreId) == backupID):
		return RestoreResult{BackupID: backupID}, fmt.Errorf("%w; the cluster refuses clients until a restore or a promotion has finished", cmp.Or(bulk.CheckRestoreTarget(state), err))
	case stateErr != nil:
		return RestoreResult{BackupID: backupID}, stateErr
	case backup.ID(state.EndedRestoreId) != backupID || state.RestoredThrough == 0:
		return RestoreResult{BackupID: backupID}, errors.New("`parakv restore --abandon` has opened the cluster, which may hold parts of transactions")
	default:
		return describeOpenCluster(state), nil
	}
}

func describeOpenCluster(state *parakvv1.GetRestoreResponse) RestoreResult {
	return RestoreResult{BackupID: backup.ID(state.EndedRestoreId), RestoredThrough: client.Timestamp(state.RestoredThrough), HistoryStart: client.Timestamp(state.HistoryStart)}
}

// readFinalPosition returns the timestamp at which the cluster opens, once the row is absent.
func (r *replay) readFinalPosition(ctx context.Context) (client.Timestamp, error) {
	state, err := r.cluster.GetRestoreState(ctx)
	return client.Timestamp(state.GetRestoredThrough()), err
}

func (r *replay) runSteps(ctx context.Context, prepare func(context.Context, *replay) error) error {
	err := r.row.reload(ctx)
	for isPrepared := false; err == nil && (r.row.exists() || !isPrepared); {
		if isPrepared {
			err = r.runStep(ctx)
		} else {
			err = prepare(ctx, r)
			isPrepared = err == nil
			r.tracker = bulk.NewTracker("replaying the changes", int64(max(r.row.Limit, r.row.Position)-r.row.Position), r.cluster.OnProgress)
		}
		if errors.Is(err, client.ErrConditionFailed) {
			err = r.row.reload(ctx)
		}
		if r.onPosition != nil {
			r.onPosition(r.row.Position)
		}
	}
	if err != nil {
		return err
	}
	// The timestamp is at or above all commits of the restore.
	now, err := backup.ChooseTimestamp(ctx, r.cluster, 0)
	if err != nil {
		return err
	}
	return r.cluster.FinishRestore(ctx, uint64(r.backupID), now, 0)
}

// runStep fails with client.ErrConditionFailed if another process has changed the row.
func (r *replay) runStep(ctx context.Context) error {
	switch row := r.row; {
	case row.Position == row.Limit:
		return r.finishReplay(ctx)
	case r.source == nil:
		return r.waitForOtherProcess(ctx)
	case row.Position < row.Target:
		return r.writeRound(ctx)
	default:
		return r.startRound(ctx)
	}
}

// waitForOtherProcess is one step of a process without a source.
func (r *replay) waitForOtherProcess(ctx context.Context) error {
	if time.Now().After(r.sourcelessDeadline) {
		return fmt.Errorf("the cluster has only some of the changes after position=%d through target=%d, and no `parakv restore --follow` has written the others",
			r.row.Position, max(r.row.Target, r.row.Limit))
	}
	return r.waitAndReload(ctx)
}

// waitForSegment is one step of a standby that has caught up.
func (r *replay) waitForSegment(ctx context.Context) error {
	if now := time.Now(); now.After(r.nextEndCheckAt) {
		isIdle := !r.nextEndCheckAt.IsZero()
		r.nextEndCheckAt = now.Add(endCheckInterval)
		if isIdle {
			return r.source.checkNotEnded(ctx)
		}
	}
	return r.waitAndReload(ctx)
}

func (r *replay) waitAndReload(ctx context.Context) error {
	if err := timers.SleepFor(ctx, pollInterval); err != nil {
		return err
	}
	return r.row.reload(ctx)
}

// startRound keeps rule R2. On a standby that has caught up, it waits instead.
func (r *replay) startRound(ctx context.Context) error {
	if r.source.manifest.RecoveryPoint <= r.row.Position || r.source.manifest.RecoveryPoint < r.row.Limit {
		if err := r.source.refreshManifest(ctx); err != nil {
			return err
		}
	}
	through := cmp.Or(r.row.Limit, r.source.manifest.RecoveryPoint)
	if through <= r.row.Position {
		return r.waitForSegment(ctx)
	}
	r.nextEndCheckAt = time.Time{}
	// The location may have been marked since the start of a follower that lags.
	if r.row.Limit == 0 {
		if err := r.source.checkUnmixedHistory(ctx, 0, through); err != nil {
			return err
		}
	}
	next, err := r.source.readRound(ctx, &r.row.progress, through, true)
	if err != nil {
		return err
	}
	r.round = next
	now, err := backup.ChooseTimestamp(ctx, r.cluster, 0)
	if err == nil && now <= next.through {
		err = r.raiseClock(ctx, next.through)
	}
	if err != nil {
		return err
	}
	return r.row.editProgress(ctx, func(p *progress) { p.Target = next.through })
}

func (r *replay) raiseClock(ctx context.Context, target client.Timestamp) error {
	minClusterTime, err := client.MakeTimestamp(target.ToTime().Add(clockLead))
	if err != nil {
		return err
	}
	return r.cluster.AdvanceRestore(ctx, &parakvv1.AdvanceRestoreRequest{RestoreId: uint64(r.backupID), RestoredThrough: parakvv1.UnfinishedReplay, MinClusterTime: uint64(minClusterTime)})
}

// writeRound keeps rules R1 and R3. It reads the round again if another process has started it.
func (r *replay) writeRound(ctx context.Context) (err error) {
	if r.round == nil || r.round.after != r.row.Position || r.round.through != r.row.Target {
		if err := r.source.refreshManifest(ctx); err != nil {
			return err
		}
		r.round, err = r.source.readRound(ctx, &r.row.progress, r.row.Target, false)
		if err != nil {
			return err
		}
	}
	round := r.round
	err = r.cluster.ReplaceRows(ctx, round.rows, r.row.makeCondition())
	if errors.Is(err, client.ErrInvalidArgument) && r.raiseClock(ctx, round.through) == nil && timers.SleepFor(ctx, pollInterval) == nil {
		// A node's clock may have been just below the one that startRound read. Heartbeats have raised it now.
		err = r.cluster.ReplaceRows(ctx, round.rows, r.row.makeCondition())
	}
	if err != nil {
		return err
	}
	r.tracker.AddProgress(bulk.CountRows(round.rows), int64(round.through-round.after))
	return r.row.editProgress(ctx, func(p *progress) {
		p.Position, p.Segment, p.Configuration = round.through, round.nextSegment, round.configuration
	})
}

// finishReplay keeps rule R4. It first records all that the row still holds.
func (r *replay) finishReplay(ctx context.Context) error {
	err := r.cluster.AdvanceRestore(ctx, &parakvv1.AdvanceRestoreRequest{
		RestoreId: uint64(r.backupID), RestoredThrough: uint64(r.row.Position), AgeTimestamp: r.computeAgeTimestamp(ctx),
	})
	if err == nil && !r.row.SkipsSettings {
		r.warnOfOmittedRules()
		err = r.row.Configuration.ApplyTo(ctx, r.cluster, r.backupID, r.row.checkUnchanged)
	}
	if err != nil {
		return err
	}
	return r.row.deleteRow(ctx)
}

// warnOfOmittedRules names the rules of the last snapshot if the position has none, as after an outage of the backup's readings.
func (r *replay) warnOfOmittedRules() {
	if r.source == nil || len(r.row.Configuration.ExpiryRules) > 0 {
		return
	}
	m := r.source.manifest
	if index := m.findSnapshotIndex(r.row.Position); index >= 0 && len(m.Snapshots[index].Configuration.ExpiryRules) > 0 {
		r.cluster.ReportWarning(fmt.Errorf("the cluster gets no expiry rule, because none is known to have held at restored_through=%d; %s had [%s]",
			r.row.Position, m.Snapshots[index].getName(), m.Snapshots[index].Configuration.DescribeRules()))
	}
}

// computeAgeTimestamp returns zero if the source's clock steps are unknown, which only delays the expiry of the restored rows.
func (r *replay) computeAgeTimestamp(ctx context.Context) uint64 {
	if r.source == nil {
		return 0
	}
	timeout, cancel := context.WithTimeout(ctx, clockStepsTimeout)
	defer cancel()
	steps, err := r.source.readClockSteps(timeout)
	if err != nil && ctx.Err() == nil {
		r.cluster.ReportWarning(fmt.Errorf("the ages of the restored rows count from the opening, because the source's clock steps cannot be read: %w", err))
	}
	return steps.ComputeAgeTimestamp(r.row.Position, &r.row.Configuration)
}
