package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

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

// checkSingleHistory fails if the backup has passed an abandonment, as it can while a leaseholder runs v0.1.1, or with
// lost commits from clocks that were ahead. The feed refuses only a position below the time of the abandonment.
func (a *archiver) checkSingleHistory(ctx context.Context, m *manifest) error {
	if err := a.cluster.CheckNoAbandonment(ctx, m.Snapshots[0].Timestamp); err != nil {
		return fmt.Errorf("%w; a restore or a standby that passes an abandonment may combine lost commits with later ones", err)
	}
	return nil
}

// recordEnd tells the standbys why the backup cannot grow.
func (a *archiver) recordEnd(ctx context.Context, cause error) error {
	_, err := a.store.OpenSubstore(a.writer.getManifest().getLastRun().getName()).PutObject(ctx, endName, []byte(cause.Error()), objectstore.Absent)
	return err
}

// checkNotEnded fails if the last run has found that the backup cannot grow.
func (s *Source) checkNotEnded(ctx context.Context) error {
	cause, _, err := s.store.OpenSubstore(s.manifest.getLastRun().getName()).ReadObject(ctx, endName, maxEndBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("the backup has ended at recovery_point=%s with cause=%q; this standby can be promoted to that timestamp, "+
		"but gets no later commit, so create another from a new backup", FormatTimestamp(s.manifest.RecoveryPoint), cause)
}
