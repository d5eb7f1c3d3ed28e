package continuous

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestRestoredClusterRefusesALaterPositionOfItsSource(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, p.commitAndArchive()))
	skipped := target.commitRandomChanges(1)
	var position, until client.Timestamp
	waitUntil(t, "the source issued a position above the target's commit", func() bool {
		position = p.commitRandomChanges(1)
		return position > skipped
	})
	waitUntil(t, "the target committed above the position", func() bool {
		until = target.commitRandomChanges(1)
		return until > position
	})
	violation := fmt.Errorf("the feed accepted the source's position=%d, and skipped commit_timestamp=%d", position, skipped)
	for _, err := range target.DB.ReadChanges(t.Context(), client.ChangeOptions{After: position, Until: until}) {
		if errors.Is(err, client.ErrHistoryExpired) {
			violation = nil
			break
		}
		testcheck.RequireNoError(t, err)
	}
	testcheck.ExpectFailure(t, "A restored cluster accepts a later feed position of its source", violation)
}
