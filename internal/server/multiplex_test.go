package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func (n testNode) openMultiplex(ctx context.Context) parakvv1.KeyValue_MultiplexClient {
	n.t.Helper()
	stream, err := n.Multiplex(ctx)
	requireNoError(n.t, err)
	return stream
}

// sendRequests numbers the requests by their index and sends them in one frame.
func sendRequests(t *testing.T, stream parakvv1.KeyValue_MultiplexClient, requests ...*parakvv1.Request) {
	t.Helper()
	for index, request := range requests {
		request.RequestId, request.TimeoutMicroseconds = uint64(index), uint64(conditionTimeout.Microseconds())
	}
	requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: requests}))
}

// receiveResponses returns one response per request ID below responseCount.
func receiveResponses(t *testing.T, stream parakvv1.KeyValue_MultiplexClient, responseCount int) []*parakvv1.Response {
	t.Helper()
	responses := make([]*parakvv1.Response, responseCount)
	for responseCount > 0 {
		frame, err := stream.Recv()
		requireNoError(t, err)
		for _, response := range frame.Responses {
			if responses[response.RequestId] != nil || frame.ClusterTime < response.GetCommitBatch().GetCommitTimestamp() {
				t.Fatalf("response=%v is repeated or ahead of cluster_time=%d", response, frame.ClusterTime)
			}
			responses[response.RequestId] = response
			responseCount--
		}
	}
	return responses
}

// makeStepRequest returns the first step, or the second if begin is nil.
func makeStepRequest(transactionID []byte, begin *parakvv1.BeginTransaction, step *parakvv1.TransactionStep) *parakvv1.Request {
	if step.TransactionId, step.Begin, step.StepNumber = transactionID, begin, 1; begin == nil {
		step.StepNumber = 2
	}
	return &parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}
}

func TestMultiplexRespondsToAPing(t *testing.T) {
	stream := connectSharedNode(t).openMultiplex(t.Context())
	sendRequests(t, stream)
	frame, err := stream.Recv()
	requireNoError(t, err)
	if frame.ClusterTime == 0 || len(frame.Responses) > 0 {
		t.Fatalf("frame=%v, expected only a cluster time", frame)
	}
}

func TestMultiplexRespondsToEveryRequestAfterAHalfClose(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	const addCount = 1000
	node.commitPuts(makePut(key("a"), "0"))
	requests := []*parakvv1.Request{{}}
	for index := range addCount {
		requests = append(requests, node.makeBatchRequest(0, makePut(key(fmt.Sprint("1", index)), "row"), makeAdd(key("a"), 1)))
	}
	stream := node.openMultiplex(t.Context())
	sendRequests(t, stream, requests...)
	requireNoError(t, stream.CloseSend())
	responses := receiveResponses(t, stream, len(requests))
	if reason := responses[0].GetError().GetReason(); reason != parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT {
		t.Errorf("the request without a body has reason=%v, expected INVALID_ARGUMENT", reason)
	}
	for _, response := range responses[1:] {
		if response.GetCommitBatch() == nil {
			t.Fatalf("response=%v, expected a commit", response)
		}
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("error=%v after the last response, expected the end of the stream", err)
	}
	node.requireValue(key("a"), fmt.Sprint(addCount))
}

// The client has gRPC's default limit of 4 MiB per frame, and reads nothing
// until the responses are far above the limit of the stream.
func TestMultiplexShedsReadsThatTheClientDoesNotReceive(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	node.commitPuts(makePut(key("a"), strings.Repeat("v", parakvv1.MaxValueBytes)))
	var requests []*parakvv1.Request
	for range 200 {
		requests = append(requests, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{key("a")}}}})
	}
	countShedRequests := func() (count uint64) {
		for _, endpoint := range cluster.Endpoints {
			observed := connectNode(t, endpoint)
			count += observed.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized).EventCounts["request_shed"]
			observed.connection.Close()
		}
		return count
	}
	previousCount := countShedRequests()
	// Timestamps in the future space the reads, which the leaseholder would otherwise reject first.
	stream := node.openMultiplex(t.Context())
	sendRequests(t, stream)
	frame, err := stream.Recv()
	requireNoError(t, err)
	for index, request := range requests {
		request.GetGet().ReadTimestamp = uint64(hlc.Timestamp(frame.ClusterTime).Add(time.Duration(index) * 5 * time.Millisecond))
	}
	sendRequests(t, stream, requests...)
	waitUntil(t, func() error {
		if countShedRequests() == previousCount {
			return errors.New("no read was rejected")
		}
		return nil
	})

	var shedCount int
	for _, response := range receiveResponses(t, stream, len(requests)) {
		failure := response.GetError()
		if failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_OVERLOADED && !strings.Contains(failure.Message, "too many large reads") {
			shedCount++
		} else if rows := response.GetGet().GetRows(); len(rows) != 1 || len(rows[0].Value) != parakvv1.MaxValueBytes {
			t.Fatalf("request %d has error=%v, expected the value or OVERLOADED from the stream", response.RequestId, failure)
		}
	}
	if shedCount == 0 || shedCount > len(requests)-128 {
		t.Fatalf("shed_count=%d of %d, expected only the reads above 128 MiB", shedCount, len(requests))
	}
}

func TestClosingMultiplexRollsBackOnlyItsOpenTransactions(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	waitForLocks(t, sharedCluster, false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream := node.openMultiplex(ctx)
	openID, committedID := node.createTransactionID(key("aopen")), node.createTransactionID(key("acommitted"))
	sendRequests(t, stream,
		makeStepRequest(openID, makeLongBegin(), makeWriteStep(makePut(key("aopen"), "v"))),
		makeStepRequest(committedID, makeLongBegin(), makeWriteStep(makePut(key("acommitted"), "v"))),
		makeStepRequest(committedID, nil, makeCommitStep(makePut(key("1committed"), "v"))))
	for _, response := range receiveResponses(t, stream, 3) {
		if response.GetStep() == nil {
			t.Fatalf("response=%v, expected a step result", response)
		}
	}
	waitForLocks(t, sharedCluster, true)
	cancel()
	waitForLocks(t, sharedCluster, false)
	node.requireValue(key("aopen"), "")
	node.requireValue(key("acommitted"), "v")
}

func TestFramePastMaxFrameRequestCountEndsItsStreamUnexecuted(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	// The empty requests after the put each get an error.
	sendFrame := func(stream parakvv1.KeyValue_MultiplexClient, requestCount int, value string) {
		requests := []*parakvv1.Request{node.makeBatchRequest(0, makePut(key("a"), value))}
		for len(requests) < requestCount {
			requests = append(requests, &parakvv1.Request{})
		}
		sendRequests(t, stream, requests...)
	}
	multiplex, direct := node.openMultiplex(t.Context()), openDirectStream(t, sharedCluster.Endpoints[0])
	for _, stream := range []parakvv1.KeyValue_MultiplexClient{multiplex, direct} {
		sendFrame(stream, parakvv1.MaxFrameRequestCount, "accepted")
		receiveResponses(t, stream, parakvv1.MaxFrameRequestCount)
		sendFrame(stream, parakvv1.MaxFrameRequestCount+1, "refused")
	}
	direct.requireProtocolError("max_frame_request_count=4096")
	if _, err := multiplex.Recv(); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "max_frame_request_count=4096") {
		t.Fatalf("error=%v, expected RESOURCE_EXHAUSTED with max_frame_request_count=4096", err)
	}
	node.requireValue(key("a"), "accepted")
}
