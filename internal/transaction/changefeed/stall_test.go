package changefeed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestStallNamesASilentGroupAndNotOneThatWaitsForAFreeRead(t *testing.T) {
	routes := buildBudgetRoutes(t)
	merger := NewMerger(Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: testPosition, Until: hlc.MaxTimestamp, PieceBytes: budgetPieceBytes}, 0)
	// The first group responds without progress, and the read of another silent group replaces its own.
	reads := merger.StartReads(routes, 0)
	merger.HandleResult(reads[0], &wire.ChangesResult{Resolved: testPosition}, 0)
	merger.StartReads(routes, 0)
	responses := merger.TakeResponses(stallTimeout)
	if expected := fmt.Sprintf("group=%d does not respond", reads[1].Group); len(responses) != 1 || !strings.HasPrefix(responses[0].StallCause, expected) {
		t.Errorf("responses=%v, expected stall_cause=%q", responses, expected)
	}
}
