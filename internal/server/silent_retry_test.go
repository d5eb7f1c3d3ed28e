package server_test

import (
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// runSilentAttempt returns the error of a commit that follows a write and a silence.
func runSilentAttempt(t *testing.T, node testNode, key []byte, priority uint64) *parakvv1.Error {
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

func TestSilentClientCommitsItsRetryOnAnotherNode(t *testing.T) {
	key := newKeyFactory()("a")
	failure := runSilentAttempt(t, connectSharedNode(t), key, 0)
	if failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE {
		t.Fatalf("first attempt: error=%v, expected UNAVAILABLE", failure)
	}
	other := connectNode(t, sharedCluster.Endpoints[1])
	if failure = runSilentAttempt(t, other, key, failure.Priority); failure != nil {
		t.Fatalf("retry: error=%v, expected a commit", failure)
	}
	other.requireValue(key, "written")

	t.Run("new connection without the priority", func(t *testing.T) {
		// One commit proves nothing, because it may precede the node's detection of the silence.
		for range 5 {
			if failure := runSilentAttempt(t, connectSharedNode(t), key, 0); failure != nil {
				t.Fatalf("the retry has error=%v", failure)
			}
		}
	})
}

func TestSilentClientCommitsItsTransactRetryOnANewConnection(t *testing.T) {
	var pause sync.Mutex
	getStream := func() stepExchanger {
		stream := connectPausableNode(t, &pause).openRawTransact(t.Context())
		return func(request *parakvv1.Request) error { return getError(runSteps(stream, request.GetStep())) }
	}
	requireCommitOfSilentRetry(t, makeLongBegin(), getStream, func(wait func()) {
		pause.Lock()
		defer pause.Unlock()
		wait()
	})
}
