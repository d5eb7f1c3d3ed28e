package server_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestMultiplexShedsReadsOfTransactionsByAbortingThem(t *testing.T) {
	const readCount = 300
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		node, key := connectSharedNode(t), newKeyFactory()
		node.commitPuts(makePut(key("large"), strings.Repeat("v", parakvv1.MaxValueBytes)))
		readerID, otherID := node.createTransactionID(key("reader")), node.createTransactionID(key("other"))
		requests := []*parakvv1.Request{
			makeStepRequest(otherID, makeLongBegin(), makeWriteStep(makePut(key("other"), "v"))),
			makeStepRequest(readerID, makeLongBegin(), makeWriteStep(makePut(key("reader"), "v"))),
		}
		for range readCount {
			requests = append(requests, makeStepRequest(readerID, nil, makeGetStep(key("large"))))
		}
		requests = append(requests, makeStepRequest(readerID, nil, makeCommitStep()))
		for index, request := range requests[1:] {
			request.GetStep().StepNumber = uint32(index + 1)
		}
		countShedRequests := func() uint64 {
			return node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized).EventCounts["request_shed"]
		}
		previousCount := countShedRequests()
		sendRequests(t, stream, requests...)
		waitUntil(t, func() error {
			if countShedRequests() == previousCount {
				return errors.New("no read was rejected")
			}
			return nil
		})

		if commit := receiveResponses(t, stream, len(requests))[len(requests)-1]; commit.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
			t.Fatalf("the commit behind the rejected read has response=%v, expected OVERLOADED", commit)
		}
		sendRequests(t, stream, makeStepRequest(otherID, nil, makeCommitStep()))
		receiveResponses(t, stream, 1)
		node.requireValue(key("reader"), "")
		node.requireValue(key("other"), "v")
	})
}

// The node does not read a stream whose client leaves its responses unreceived, and so sees none of its heartbeats.
func TestUnreadStreamLosesOnlyTheTransactionThatBlocksARequest(t *testing.T) {
	// The responses exceed the 16 MiB at which the node stops reading, plus the buffers of the transport.
	const largeReadCount, idleTimeout = 48, 3 * time.Second
	endpoint := startClusterWithBlockingLimit(t)
	node, largeValue := connectNode(t, endpoint), strings.Repeat("v", parakvv1.MaxValueBytes)
	for name, stream := range map[string]parakvv1.KeyValue_MultiplexClient{"Multiplex": node.openMultiplex(t.Context()), "direct": openDirectStream(t, endpoint)} {
		key := newKeyFactory()
		node.commitPuts(makePut(key("large"), largeValue))
		var commits []*parakvv1.Request
		for _, lockedKey := range [][]byte{key("a"), key("b")} {
			id, step := node.createTransactionID(lockedKey), makeGetStep(lockedKey)
			step.GetGet().ForUpdate = true
			begin := &parakvv1.BeginTransaction{SendsHeartbeats: true, IdleTimeoutMicroseconds: uint64(idleTimeout.Microseconds())}
			requireNoError(t, exchangeRequest(stream, makeStepRequest(id, begin, step)))
			commit := makeStepRequest(id, nil, makeCommitStep(makePut(lockedKey, "written")))
			commit.RequestId = uint64(len(commits) + 1)
			commits = append(commits, commit)
		}
		largeRead := &parakvv1.RequestFrame{Requests: []*parakvv1.Request{makeGetRequest(key("large"))}}
		for range largeReadCount - 1 {
			requireNoError(t, stream.Send(largeRead))
			node.requireValue(key("large"), largeValue) // This read paces the others.
		}
		node.commitPuts(makePut(key("a"), "rival"))
		// Multiplex stops reading at the first request that arrives at the limit. All earlier ones may have preceded their responses.
		requireNoError(t, stream.Send(largeRead))
		time.Sleep(idleTimeout + time.Second)
		requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: commits}))
		failures := map[uint64]*parakvv1.Error{}
		for responseCount := 0; responseCount < largeReadCount+len(commits); {
			frame, err := stream.Recv()
			requireNoError(t, err)
			responseCount += len(frame.Responses)
			for _, response := range frame.Responses {
				failures[response.RequestId] = response.GetError()
			}
		}
		if !strings.Contains(failures[1].GetMessage(), "blocking_limit") || failures[2] != nil {
			t.Errorf("%s: failures=%v, expected an abort at the blocking limit for request 1 and a commit for request 2", name, failures)
		}
	}
}
