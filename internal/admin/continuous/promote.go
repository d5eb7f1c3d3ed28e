package continuous

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// PromoteOptions configures Promote.
type PromoteOptions struct {
	// OpenStore receives the Origin of the last Restore. Once the replay has ended, that is zero, and the result may be nil.
	// If OpenStore is nil, the standby opens at the end of its present round, whose rest a running Restore must write.
	OpenStore func(Origin) (objectstore.Store, error)
	// SkipsSettings keeps the cluster's own settings and expiry rules.
	SkipsSettings bool
}

// Promote replays the backup of a standby through its recovery point, and opens the cluster. It
// needs no running Restore. After an interruption it continues, and after its success it changes nothing.
func Promote(ctx context.Context, cluster *bulk.Cluster, options PromoteOptions) (RestoreResult, error) {
	state, err := cluster.GetRestoreState(ctx)
	switch {
	case err != nil:
		return RestoreResult{}, err
	case state.RestoreId == 0 && state.RestoredThrough != 0:
		result := describeOpenCluster(state)
		result.WasOpen = true
		return result, checkEndedPromotion(ctx, result.BackupID, result.RestoredThrough, options)
	case state.RestoreId == 0:
		return RestoreResult{}, errors.New("the cluster is no standby: it is open, and was not promoted")
	case state.RestoredThrough == 0:
		return RestoreResult{}, fmt.Errorf("the cluster has only a part of the snapshot with backup_id=%v; `parakv restore` must finish loading it", backup.ID(state.RestoreId))
	}
	backupID := backup.ID(state.RestoreId)
	var requested *Source
	result, err := runReplay(ctx, cluster, backupID, func(ctx context.Context, r *replay) error {
		r.sourcelessDeadline = time.Now().Add(cluster.Client.RequestTimeout)
		if !r.row.exists() {
			position, err := r.readFinalPosition(ctx)
			if err != nil {
				return err
			}
			return checkEndedPromotion(ctx, backupID, position, options)
		}
		err := r.setFinalLimit(ctx, options)
		if r.source != nil {
			requested = &Source{store: r.source.store, manifest: r.source.manifest}
		}
		return err
	})
	switch {
	case err != nil:
		return result, err
	case requested == nil:
		return result, checkEndedPromotion(ctx, backupID, result.RestoredThrough, options)
	default:
		return result, requested.checkNoCommitAfter(ctx, result.RestoredThrough)
	}
}

// checkEndedPromotion compares a replay that another command has ended with the location of options, if they name one.
func checkEndedPromotion(ctx context.Context, backupID backup.ID, restoredThrough client.Timestamp, options PromoteOptions) error {
	if options.OpenStore == nil {
		return nil
	}
	source, err := openOrigin(ctx, backupID, Origin{}, options)
	if err != nil {
		return fmt.Errorf("the cluster is no standby any more, and has restored_through=%s; compare it with the location: %w", FormatTimestamp(restoredThrough), err)
	} else if source == nil {
		return nil
	}
	return source.checkNoCommitAfter(ctx, restoredThrough)
}

func (r *replay) setFinalLimit(ctx context.Context, options PromoteOptions) error {
	limit, err := r.selectFinalLimit(ctx, options)
	if err != nil || !r.row.exists() {
		return err
	}
	if err := r.checkOpening(ctx, r.row.SkipsSettings || options.SkipsSettings); err != nil {
		return err
	}
	if r.row.SkipsSettings && !options.SkipsSettings {
		r.cluster.ReportWarning(errors.New("the cluster keeps its own settings and expiry rules, because an earlier command had --skip-settings"))
	}
	return r.row.editProgress(ctx, func(p *progress) {
		p.Limit, p.LimitKind, p.SkipsSettings = limit, kindPromotion, p.SkipsSettings || options.SkipsSettings
	})
}

// checkOpening fails if the cluster version would refuse the expiry rules of the opening. It precedes
// the storing of a limit, which would outlive that refusal, so a follower would later open the cluster there.
func (r *replay) checkOpening(ctx context.Context, skipsSettings bool) error {
	if skipsSettings {
		return r.cluster.CheckOwnRules(ctx)
	}
	ruleCount := len(r.row.Configuration.ExpiryRules)
	if r.source != nil {
		ruleCount = max(ruleCount, len(r.source.manifest.Configuration.ExpiryRules))
	}
	if ruleCount == 0 {
		return nil
	}
	state, err := r.cluster.GetRestoreState(ctx)
	if err != nil {
		return err
	}
	return bulk.CheckRulesAreRestorable(state, ruleCount)
}

func (r *replay) selectFinalLimit(ctx context.Context, options PromoteOptions) (limit client.Timestamp, err error) {
	if options.OpenStore == nil {
		// A limit that this command cannot reach would outlive its failure, and a later follower would open the cluster there.
		for err == nil && r.row.exists() && r.row.Position < r.row.Target {
			err = r.waitForOtherProcess(ctx)
		}
		if err == nil && r.row.exists() {
			_, _, err = r.row.selectLimit(kindPromotion, r.row.Position)
		}
		return r.row.Position, err
	}
	r.source, err = openOrigin(ctx, r.backupID, r.row.Origin, options)
	if err == nil && r.source == nil {
		err = errors.New("the standby has not recorded it")
	}
	if err != nil {
		return 0, fmt.Errorf("read the backup at location=%q: %w; pass its LOCATION and flags, or --skip-backup if it is lost", r.row.Origin.Location, err)
	}
	limit, _, err = r.row.selectLimit(kindPromotion, r.source.manifest.RecoveryPoint)
	if err == nil {
		err = r.source.checkUnmixedHistory(ctx, 0, limit)
	}
	return limit, err
}

// openOrigin returns nil if options.OpenStore does.
func openOrigin(ctx context.Context, backupID backup.ID, origin Origin, options PromoteOptions) (*Source, error) {
	store, err := options.OpenStore(origin)
	if store == nil || err != nil {
		return nil, err
	}
	source, err := OpenSource(ctx, store)
	if err == nil && source.manifest.BackupID != backupID {
		return nil, fmt.Errorf("it is backup_id=%v, but the standby follows backup_id=%v", source.manifest.BackupID, backupID)
	}
	return source, err
}
