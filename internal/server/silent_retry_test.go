package server_test

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestSilentClientCommitsItsRetryOnAnotherNode(t *testing.T) {
	key := newKeyFactory()("a")
	runAttempt := func(node testNode, priority uint64) *parakvv1.Error {
		id, stream, begin := node.createTransactionID(key), node.openMultiplex(t.Context()), makeLongBegin()
		begin.SendsHeartbeats, begin.Options = true, &parakvv1.TransactionOptions{Priority: priority}
		requireNoError(t, exchangeRequest(stream, makeStepRequest(id, begin, makeWriteStep(makePut(key, "written")))))
		time.Sleep(idlePeriod)
		waitForLocks(t, sharedCluster, false)
		sendRequests(t, stream, makeStepRequest(id, nil, makeCommitStep()))
		frame, err := stream.Recv()
		requireNoError(t, err)
		return frame.Responses[0].GetError()
	}
	failure := runAttempt(connectSharedNode(t), 0)
	if failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE {
		t.Fatalf("first attempt: error=%v, expected UNAVAILABLE", failure)
	}
	other := connectNode(t, sharedCluster.Endpoints[1])
	if failure = runAttempt(other, failure.Priority); failure != nil {
		t.Fatalf("retry: error=%v, expected a commit", failure)
	}
	other.requireValue(key, "written")
}
