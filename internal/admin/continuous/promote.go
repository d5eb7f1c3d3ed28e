package continuous

import (
	"cmp"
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
	// OpenStore receives the Origin of the last Restore. If it is nil, the standby opens at its present
	// target, and a running Restore must write the rest of that round.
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
		return RestoreResult{BackupID: backup.ID(state.EndedRestoreId), RestoredThrough: client.Timestamp(state.RestoredThrough)}, nil
	case state.RestoreId == 0:
		return RestoreResult{}, errors.New("the cluster is no standby: it is open, and was not promoted")
	case state.RestoredThrough == 0:
		return RestoreResult{}, fmt.Errorf("the cluster has only a part of the snapshot with backup_id=%v; `parakv restore` must finish loading it", backup.ID(state.RestoreId))
	}
	result := RestoreResult{BackupID: backup.ID(state.RestoreId)}
	result.RestoredThrough, err = runReplay(ctx, cluster, result.BackupID, func(ctx context.Context, r *replay) error {
		r.sourcelessDeadline = time.Now().Add(cluster.Client.RequestTimeout)
		return r.setFinalLimit(ctx, options)
	})
	return result, err
}

func (r *replay) setFinalLimit(ctx context.Context, options PromoteOptions) (err error) {
	limit := r.row.Target
	if options.OpenStore != nil {
		r.source, err = r.openOrigin(ctx, options)
		if err != nil {
			return fmt.Errorf("read the backup at location=%q: %w; pass its LOCATION and flags, or --skip-backup if it is lost", r.row.Origin.Location, err)
		}
		// The limit of `restore --until` excludes later commits on purpose.
		limit = cmp.Or(r.row.Limit, max(limit, r.source.manifest.RecoveryPoint))
	}
	return r.row.editProgress(ctx, func(p *progress) { p.Limit, p.SkipsSettings = limit, p.SkipsSettings || options.SkipsSettings })
}

func (r *replay) openOrigin(ctx context.Context, options PromoteOptions) (*Source, error) {
	store, err := options.OpenStore(r.row.Origin)
	if err != nil {
		return nil, err
	}
	source, err := OpenSource(ctx, store)
	if err == nil && source.manifest.BackupID != r.backupID {
		return nil, fmt.Errorf("it is backup_id=%v, but the standby follows backup_id=%v", source.manifest.BackupID, r.backupID)
	}
	return source, err
}
