package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

const (
	// endName is an object in the substore of a run whose feed position has expired. It has the cause as text.
	endName     = "end.txt"
	maxEndBytes = 64 << 10
	// endCheckInterval is how long a standby waits for a new segment before it reads that object.
	endCheckInterval = 3 * time.Second
	// minAbandonmentStall is below the time for which a group waits until an operator has abandoned its voter.
	minAbandonmentStall = time.Second
)

// checkSingleHistory fails if the backup has passed an abandonment that an earlier release recorded. It waits out an outage of the cluster.
func (a *archiver) checkSingleHistory(ctx context.Context, m *manifest) error {
	for {
		err := a.cluster.CheckNoAbandonment(ctx, m.Snapshots[0].Timestamp)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The caller accepts no further event, and the end of ctx is no failure.
		case !errors.Is(err, client.ErrUnavailable):
			return err
		}
		a.cluster.ReportWarning(err)
	}
}

// recordEnd tells the standbys why the backup cannot grow.
func (a *archiver) recordEnd(ctx context.Context, cause error) error {
	_, err := a.store.OpenSubstore(a.writer.getManifest().getLastRun().getName()).PutObject(ctx, endName, []byte(cause.Error()), objectstore.Absent)
	return errors.Join(err, a.markMixedHistory(ctx))
}

// checkNotEnded fails if the last run has found that the backup cannot grow.
func (s *Source) checkNotEnded(ctx context.Context) error {
	cause, _, err := s.store.OpenSubstore(s.manifest.getLastRun().getName()).ReadObject(ctx, endName, maxEndBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.checkUnmixedHistory(ctx, 0, s.manifest.RecoveryPoint); err != nil {
		return fmt.Errorf("the backup has ended with cause=%q: %w", cause, err)
	}
	return fmt.Errorf("the backup has ended at recovery_point=%s with cause=%q; this standby can be promoted to that timestamp, "+
		"but gets no later commit, so create another from a new backup", FormatTimestamp(s.manifest.RecoveryPoint), cause)
}
