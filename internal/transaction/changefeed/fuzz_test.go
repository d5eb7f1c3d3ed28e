package changefeed

import (
	"bytes"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const testPosition = 10

// buildRoutes returns a directory with one data group.
func buildRoutes(t testing.TB) *directory.Directory {
	nodes := []directory.Node{{ID: 1, Address: "a:1", Zone: "a"}, {ID: 2, Address: "b:1", Zone: "b"}, {ID: 3, Address: "c:1", Zone: "c"}}
	routes, err := directory.Build(directory.Layout{ClusterID: 1, Nodes: nodes, RangeCount: 1, Settings: directory.Settings{ChangeRetention: time.Hour}})
	testcheck.RequireNoError(t, err)
	return routes
}

func encodeResult(resolved hlc.Timestamp, partialKey string, changes ...kv.Change) []byte {
	result := wire.ChangesResult{Resolved: resolved, PartialKey: []byte(partialKey), HasMore: true}
	for _, change := range changes {
		result.Changes = codec.Append(result.Changes, &change)
	}
	return codec.Append(nil, &result)
}

// orderChecker requires that responses continue a feed in strict order.
type orderChecker struct {
	*testing.T
	position uint64
	last     kv.Change
}

func (c *orderChecker) checkResponse(response *parakvv1.ReadChangesResponse) {
	for _, transaction := range response.Transactions {
		for _, change := range transaction.Changes {
			next := kv.Change{Timestamp: hlc.Timestamp(transaction.CommitTimestamp), Key: bytes.Clone(change.Key)}
			isResolved := transaction.IsPartial || transaction.CommitTimestamp <= response.ResolvedTimestamp
			if transaction.CommitTimestamp <= c.position || compareChanges(&c.last, &next) >= 0 || !isResolved {
				c.Fatalf("response=%v follows position=%d and change=%v", response, c.position, c.last)
			}
			c.last = next
		}
	}
	if response.ResolvedTimestamp < c.position {
		c.Fatalf("resolved_timestamp=%d follows position=%d", response.ResolvedTimestamp, c.position)
	}
	c.position = response.ResolvedTimestamp
}

// Whatever a group returns, the feed fails or stays in order.
func FuzzMergerResults(f *testing.F) {
	makeChange := func(timestamp hlc.Timestamp, key string) kv.Change {
		return kv.Change{Timestamp: timestamp, Key: []byte(key), Value: []byte("value")}
	}
	whole := encodeResult(30, "", makeChange(20, "b"), makeChange(20, "c"), makeChange(20, "d"), makeChange(30, "a"))
	f.Add(encodeResult(19, "a", makeChange(15, "z"), makeChange(20, "a")), whole)
	f.Add(whole, whole)
	f.Add(encodeResult(25, ""), whole)
	f.Add(encodeResult(30, "", makeChange(20, "b"), makeChange(20, "a")), encodeResult(40, "", makeChange(0, "")))
	f.Add(encodeResult(19, "", makeChange(25, "a")), bytes.Replace(whole, []byte("\x05value"), []byte("\x7fvalue"), 1))
	routes := buildRoutes(f)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		merger := NewMerger(Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: testPosition, Until: hlc.MaxTimestamp, PieceBytes: 32}, 0)
		checker := orderChecker{T: t, position: testPosition}
		for index, encoded := range [][]byte{first, second} {
			var result wire.ChangesResult
			decoder, now := codec.MakeDecoder(encoded), time.Duration(index)*time.Second
			result.Code(&decoder)
			if decoder.Err() != nil {
				return
			}
			for _, read := range merger.StartReads(routes, now) {
				merger.HandleResult(read, &result, now)
			}
			for responses := merger.TakeResponses(now); len(responses) > 0; responses = merger.TakeResponses(now) {
				for _, response := range responses {
					checker.checkResponse(response)
				}
			}
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	for _, request := range []*parakvv1.ReadChangesRequest{
		{},
		{AfterTimestamp: 5, UntilTimestamp: 4},
		{AfterTimestamp: 5, Spans: []*parakvv1.Span{{Start: []byte("b"), End: []byte("a")}}},
		{AfterTimestamp: 5, Spans: []*parakvv1.Span{{Start: []byte("a"), End: []byte("a")}}},
		{AfterTimestamp: 5, Spans: []*parakvv1.Span{{Start: []byte("a")}, {End: []byte("c")}}},
	} {
		encoded, err := request.MarshalVT()
		testcheck.RequireNoError(f, err)
		f.Add(encoded)
	}
	routes := buildRoutes(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var request parakvv1.ReadChangesRequest
		if request.UnmarshalVT(encoded) != nil {
			return
		}
		options, failure := ParseRequest(&request)
		if failure != nil {
			return
		}
		merger := NewMerger(options, 0)
		if reads := merger.StartReads(routes, 0); options.After == 0 || (len(reads) == 1) == merger.IsFinished() {
			t.Fatalf("request=%v was accepted, and starts read_count=%d", &request, len(reads))
		}
	})
}
