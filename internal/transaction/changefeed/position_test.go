package changefeed

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestReportedPositionHasTheNodeBitsOfItsCluster(t *testing.T) {
	routes, resolved := buildRoutes(t), hlc.MakeTimestamp(5, hlc.MaxNodeID)
	for name, test := range map[string]struct{ commit, until, expected hlc.Timestamp }{
		"earlier commit":                 {hlc.MakeTimestamp(4, 3), hlc.MaxTimestamp, hlc.MakeTimestamp(5, 1)},
		"commit in the same microsecond": {hlc.MakeTimestamp(5, 3), hlc.MaxTimestamp, hlc.MakeTimestamp(5, 3)},
		"end of the request":             {hlc.MakeTimestamp(4, 3), resolved, resolved},
	} {
		merger := NewMerger(Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: testPosition, Until: test.until, PieceBytes: 1000}, 0)
		changes := codec.Append(nil, &kv.Change{Timestamp: test.commit, Key: []byte("key")})
		merger.HandleResult(merger.StartReads(routes, 0)[0], &wire.ChangesResult{Resolved: resolved, Changes: changes}, 0)
		responses := append(merger.TakeResponses(0), merger.TakeResponses(time.Second)...)
		for _, response := range responses {
			if hlc.Timestamp(response.ResolvedTimestamp) != test.expected {
				t.Errorf("%s: resolved_timestamp=%d, expected %d", name, response.ResolvedTimestamp, test.expected)
			}
		}
		if len(responses) == 0 {
			t.Errorf("%s: response_count=0", name)
		}
	}
}

func TestMergerRefusesAPositionOnceItsDirectoryShowsARestore(t *testing.T) {
	routes := buildRoutes(t)
	merger := NewMerger(Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: hlc.MakeTimestamp(9, 2), Until: hlc.MaxTimestamp, PieceBytes: 1000}, 0)
	if reads := merger.StartReads(routes, 0); len(reads) != 1 {
		t.Fatalf("read_count=%d failure=%v, expected 1 read", len(reads), merger.GetFailure())
	}
	closed, _ := routes.SetRestore(1, true, 0)
	opened, _ := closed.SetRestore(1, false, hlc.MakeTimestamp(5, 1))
	merger.StartReads(opened, 0)
	if failure := merger.GetFailure(); failure.GetReason() != reasonExpired {
		t.Errorf("failure=%v, expected HISTORY_EXPIRED", failure)
	}
}
