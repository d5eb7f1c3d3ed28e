package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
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
		var violation error
		for attemptCount := 0; violation == nil && attemptCount < 5; attemptCount++ {
			if failure := runSilentAttempt(t, connectSharedNode(t), key, 0); strings.Contains(failure.GetMessage(), "no heartbeat") {
				violation = fmt.Errorf("the retry has error=%v", failure)
			}
		}
		testcheck.ExpectFailure(t, "A silent client's retry on a new connection aborts without its priority", violation)
	})
}
