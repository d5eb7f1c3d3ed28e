package server_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// readChanges returns the responses up to the end of the stream, and its error unless that is OK.
func (n testNode) readChanges(request *parakvv1.ReadChangesRequest) (responses []*parakvv1.ReadChangesResponse, err error) {
	stream, err := parakvv1.NewChangeFeedClient(n.connection).ReadChanges(newTimeoutContext(n.t, conditionTimeout), request)
	requireNoError(n.t, err)
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return responses, nil
		} else if err != nil {
			return responses, err
		}
		responses = append(responses, response)
	}
}

func TestChangeFeedOverGRPC(t *testing.T) {
	cluster, pool := startDedicatedCluster(t), &adminclient.Pool{}
	defer pool.Close()
	node, makeKey := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	_, err := node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: node.commitPuts(makePut(makeKey("a"), "0"))})
	requireFailure(t, err, codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED)
	requireNoError(t, workload.EnableChangeFeed(t.Context(), pool.NewPlacement(cluster.Endpoints), time.Hour))
	start := node.commitPuts(makePut(makeKey("a"), "1"))

	t.Run("a large transaction spans responses below 4 MiB", func(t *testing.T) {
		var puts []*parakvv1.Operation
		for _, name := range strings.Fields("1a 1b 1c a a1 a2 ~") {
			puts = append(puts, makePut(makeKey(name), strings.Repeat("v", parakvv1.MaxValueBytes)))
		}
		end := node.commitPuts(puts...)
		responses, err := node.readChanges(&parakvv1.ReadChangesRequest{AfterTimestamp: start, UntilTimestamp: end})
		requireNoError(t, err)
		var changes []*parakvv1.Change
		for _, response := range responses {
			for _, part := range response.Transactions {
				changes = append(changes, part.Changes...)
				isComplete := len(changes) == len(puts)
				if response.SizeVT() >= 4<<20 || part.CommitTimestamp != end || part.IsPartial == isComplete || (response.ResolvedTimestamp >= end) != isComplete {
					t.Fatalf("response_bytes=%d is_partial=%t resolved_timestamp=%d after change_count=%d", response.SizeVT(), part.IsPartial, response.ResolvedTimestamp, len(changes))
				}
			}
		}
		if !slices.EqualFunc(changes, puts, func(change *parakvv1.Change, put *parakvv1.Operation) bool {
			return slices.Equal(change.Key, put.Key) && slices.Equal(change.Value, put.Value)
		}) {
			t.Errorf("change_count=%d changes differ from put_count=%d puts", len(changes), len(puts))
		}
	})

	t.Run("invalid requests name their field", func(t *testing.T) {
		for expected, request := range map[string]*parakvv1.ReadChangesRequest{
			"after_timestamp=0": {},
			"until_timestamp=1": {AfterTimestamp: start, UntilTimestamp: 1},
			"in the future":     {AfterTimestamp: start + uint64(time.Hour.Microseconds())<<parakvv1.TimestampNodeBits},
			"change_retention":  {AfterTimestamp: 1},
			"is above its end":  {AfterTimestamp: start, Spans: []*parakvv1.Span{{Start: []byte("b"), End: []byte("a")}}},
			"span_count=1001":   {AfterTimestamp: start, Spans: slices.Repeat([]*parakvv1.Span{{}}, parakvv1.MaxChangeSpanCount+1)},
			"span_bytes=":       {AfterTimestamp: start, Spans: []*parakvv1.Span{{Start: make([]byte, parakvv1.MaxChangeSpanBytes+1)}}},
		} {
			if _, err := node.readChanges(request); !strings.Contains(getFailure(err).GetMessage(), expected) {
				t.Errorf("error=%v, expected %q", err, expected)
			}
		}
	})

	t.Run("a node limits its feeds", func(t *testing.T) {
		other, position := connectNode(t, cluster.Endpoints[1]), node.commitPuts(makePut(makeKey("a"), "2"))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range parakvv1.MaxChangeFeedCount {
			stream, err := parakvv1.NewChangeFeedClient(other.connection).ReadChanges(ctx, &parakvv1.ReadChangesRequest{AfterTimestamp: position})
			requireNoError(t, err)
			_, err = stream.Recv()
			requireNoError(t, err)
		}
		request := &parakvv1.ReadChangesRequest{AfterTimestamp: position, UntilTimestamp: position + 1}
		_, err := other.readChanges(request)
		requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
		cancel()
		waitUntil(t, func() error {
			_, err := other.readChanges(request)
			return err
		})
	})
}
