package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// A feed of v0.1.1 passes an abandonment, so segments can have lost commits, followed by commits that never saw those.
// The segments do not show where. Only the source cluster knows of the abandonment, so the backup command marks the location.
const (
	mixedHistoryName     = "mixed-history.json"
	maxMixedHistoryBytes = 4 << 10
)

var errMixedHistory = errors.New("the backup may combine commits that an abandonment lost with later ones")

// mixedHistoryMark says that the segments may pass an abandonment, which was at or before AbandonedAt.
type mixedHistoryMark struct {
	AbandonedAt client.Timestamp `json:"abandoned_at,string"`
}

// findPassedAbandonment returns the time of an abandonment of the cluster with state that the segments may pass, or zero.
func (m *manifest) findPassedAbandonment(state *parakvv1.GetRestoreResponse) client.Timestamp {
	timestamps := state.GetOriginalAbandonmentTimestamps()
	if len(timestamps) == 0 {
		timestamps = []uint64{state.GetAbandonmentTimestamp()} // An earlier release reports only the latest.
	}
	// A backup that has ended before the time of an abandonment is protected only if that time is exact.
	abandonedAt := client.Timestamp(state.GetLateAbandonmentTimestamp())
	for _, timestamp := range timestamps {
		if client.Timestamp(timestamp) <= m.RecoveryPoint {
			abandonedAt = max(abandonedAt, client.Timestamp(timestamp))
		}
	}
	if abandonedAt <= m.Snapshots[0].Timestamp {
		return 0
	}
	return abandonedAt
}

// markMixedHistory follows the end of the feed.
func (a *archiver) markMixedHistory(ctx context.Context) error {
	state, err := a.cluster.GetStateWithAbandonments(ctx)
	if err != nil {
		return fmt.Errorf("check whether the backup has passed an abandonment, which the next start repeats: %w", err)
	}
	mark := mixedHistoryMark{AbandonedAt: a.writer.getManifest().findPassedAbandonment(state)}
	if mark.AbandonedAt == 0 {
		return nil
	}
	// The segments have ended, so an existing mark already covers them.
	if existing, err := readMixedHistoryMark(ctx, a.store); err != nil || existing.AbandonedAt != 0 {
		return err
	}
	text, err := objectstore.EncodeDocument(mark, maxMixedHistoryBytes)
	if err == nil {
		_, err = a.store.PutObject(ctx, mixedHistoryName, text, objectstore.Absent)
	}
	return err
}

// readMixedHistoryMark returns the zero value if the location has no mark.
func readMixedHistoryMark(ctx context.Context, store objectstore.Store) (mark mixedHistoryMark, err error) {
	text, _, err := store.ReadObject(ctx, mixedHistoryName, maxMixedHistoryBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return mark, nil
	} else if err != nil {
		return mark, err
	}
	if err := objectstore.DecodeDocument(text, &mark); err != nil {
		return mixedHistoryMark{}, fmt.Errorf("%w, because it has the damaged file=%s: %w", errMixedHistory, mixedHistoryName, err)
	}
	return mark, nil
}

// checkUnmixedHistory fails if a replay from the snapshot at start through limit may pass an abandonment. A start of zero is unknown.
func (s *Source) checkUnmixedHistory(ctx context.Context, start, limit client.Timestamp) error {
	mark, err := readMixedHistoryMark(ctx, s.store)
	if err != nil || start >= mark.AbandonedAt {
		return err
	}
	return fmt.Errorf("%w, if that happened between its snapshot and timestamp=%d. It was no later than abandoned_at=%s, and the source's nodes logged "+
		"`an operator has abandoned a node` then; run `parakv restore --until TIME` with the recovery point that the backup had before the outage "+
		"that led to it, or with any time if the abandonment precedes the backup. A time within that outage can restore parts of transactions",
		errMixedHistory, limit, FormatTimestamp(mark.AbandonedAt))
}

// checkRestoredHistory is checkUnmixedHistory for a restore. It only warns if options.Until is set, because only the operator can know the time of the abandonment.
func (s *Source) checkRestoredHistory(ctx context.Context, cluster *bulk.Cluster, start client.Timestamp, options RestoreOptions) error {
	err := s.checkUnmixedHistory(ctx, start, cmp.Or(options.Until, s.manifest.RecoveryPoint))
	if errors.Is(err, errMixedHistory) && options.Until != 0 {
		cluster.ReportWarning(err)
		return nil
	}
	return err
}
