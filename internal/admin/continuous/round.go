package continuous

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// A round ends with the segment that reaches one of these sizes. They bound the memory, and the work that a promotion must finish.
const (
	targetRoundBytes        = 32 << 20
	targetRoundChangeCount  = 512 << 10
	targetRoundSegmentCount = 1024
)

// round is the changes above after, up to and including through.
type round struct {
	after, through client.Timestamp
	// rows are in commit order.
	rows []bulk.Row
	// nextSegment and configuration are those of the progress at through.
	nextSegment   uint64
	configuration backup.Configuration
}

// readRound returns the round that follows the position of p. It ends at through, or earlier if mayEndEarly.
func (s *Source) readRound(ctx context.Context, p *progress, through client.Timestamp, mayEndEarly bool) (*round, error) {
	r, err := s.readRoundFrom(ctx, p.Segment, p, through, mayEndEarly)
	if err == nil || s.refreshManifest(ctx) != nil {
		return r, err
	}
	// A location that has lost its last manifests, as in a power loss, gives their segment numbers to other intervals.
	s.fetches = nil
	number, findErr := s.findSegment(ctx, p.Position, p.Position)
	if findErr != nil {
		return nil, err
	}
	return s.readRoundFrom(ctx, number, p, through, mayEndEarly)
}

func (s *Source) readRoundFrom(ctx context.Context, firstSegment uint64, p *progress, through client.Timestamp, mayEndEarly bool) (*round, error) {
	r := &round{after: p.Position, through: p.Position, nextSegment: firstSegment, configuration: p.Configuration}
	progressKey, byteCount := getProgressKey(s.manifest.BackupID), 0
	for next, err := range s.iterateSegments(ctx, firstSegment, p.Position, through) {
		if err != nil && mayEndEarly && r.through > r.after {
			// The next round starts with this segment, and reports the error.
			break
		} else if err != nil {
			return nil, err
		}
		r.through, r.nextSegment = min(next.through, through), next.number
		if r.through == next.through {
			r.nextSegment++
		}
		if err := r.addChanges(next, progressKey); err != nil {
			return nil, err
		}
		byteCount += next.bodyBytes
		if mayEndEarly && (byteCount >= targetRoundBytes || len(r.rows) >= targetRoundChangeCount || r.nextSegment-firstSegment >= targetRoundSegmentCount) {
			break
		}
	}
	if r.through == s.manifest.RecoveryPoint {
		// After such a loss, a change may be in a segment before the position.
		r.configuration = s.manifest.Configuration
	}
	return r, nil
}

func (r *round) addChanges(s *segment, progressKey []byte) error {
	for _, changed := range s.configurations {
		if changed.timestamp <= r.through {
			r.configuration = changed.configuration
		}
	}
	r.rows = slices.Grow(r.rows, s.changeCount)
	for _, transaction := range s.transactions {
		if transaction.Timestamp <= r.after || transaction.Timestamp > r.through {
			continue
		}
		for _, change := range transaction.Changes {
			if bytes.Equal(change.Key, progressKey) {
				return fmt.Errorf("commit_timestamp=%d wrote key=%q, which the restore of this backup reserves", transaction.Timestamp, progressKey)
			}
			r.rows = append(r.rows, bulk.Row{Key: change.Key, Value: change.Value, IsDeleted: change.IsDeleted, CommitTimestamp: transaction.Timestamp})
		}
	}
	return nil
}
