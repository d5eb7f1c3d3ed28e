package continuous

import (
	"context"
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/client"
)

// commandKind names the command that has set progress.Limit, or that is about to.
type commandKind string

const (
	// kindPromotion is empty, so a follower of v0.1.1, which refuses unknown fields, can read the row of a promotion.
	kindPromotion commandKind = ""
	kindRestore   commandKind = "restore"
	kindUntil     commandKind = "until"
	kindFollower  commandKind = "follow"
)

// selectLimit keeps rule R5. It returns the limit and its kind after a command of kind, which asks for
// the timestamp requested, or the reason why that command must not continue what an earlier one has left.
func (p *progress) selectLimit(kind commandKind, requested client.Timestamp) (client.Timestamp, commandKind, error) {
	switch {
	case kind == kindFollower && p.LimitKind != kindPromotion:
		return 0, "", fmt.Errorf("the cluster is no standby: `parakv restore` without --follow opens it at limit=%s; finish that command, or follow into a new cluster",
			FormatTimestamp(p.Limit))
	case kind == kindFollower:
		return p.Limit, p.LimitKind, nil
	case kind == kindUntil && requested < p.Target:
		return 0, "", fmt.Errorf("until=%s is below target=%s, whose changes the cluster may already have; restore into a new cluster",
			FormatTimestamp(requested), FormatTimestamp(p.Target))
	case kind == kindUntil:
		return requested, kind, nil
	case p.LimitKind == kindUntil:
		return 0, "", fmt.Errorf("the cluster has an unfinished `parakv restore --until %d`, which excludes the later commits; repeat that command, or pass another --until", p.Limit)
	case kind == kindRestore && p.Limit == 0:
		return 0, "", errors.New("the cluster is a standby; pass --follow to continue, or run `parakv promote`")
	default:
		// A limit above requested is the recovery point of a newer copy, so the replay fails instead of dropping its commits.
		return max(requested, p.Target, p.Limit), kind, nil
	}
}

// checkNoCommitAfter fails if the backup has a commit that a cluster with restoredThrough lacks.
func (s *Source) checkNoCommitAfter(ctx context.Context, restoredThrough client.Timestamp) error {
	if restoredThrough >= s.manifest.RecoveryPoint {
		return nil
	}
	for event, err := range s.ReadChanges(ctx, restoredThrough, s.manifest.RecoveryPoint) {
		if err == nil && len(event.Changes) > 0 {
			err = fmt.Errorf("the backup has the later commit_timestamp=%d", event.Timestamp)
		}
		if err != nil {
			return fmt.Errorf("an earlier or concurrent command has ended the replay at restored_through=%d, before recovery_point=%d: %w; restore into a new cluster",
				restoredThrough, s.manifest.RecoveryPoint, err)
		}
	}
	return nil
}
