package conformance

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// outageTimeout is that of a client that is expected to time out.
const outageTimeout = 5 * time.Second

func TestClientsResolveAmbiguousCommits(t *testing.T) {
	cases := map[string]conformanceCase{"lateRequest": checkLateRequest, "refusedOutcome": checkRefusedOutcome}
	for _, call := range []string{"batch", "transaction"} {
		cases[call+"/lostRequest"] = func(e environment) { checkLostMessage(e, call, isCommitRequest) }
		cases[call+"/lostResponse"] = func(e environment) { checkLostMessage(e, call, isCommitResponse) }
		cases[call+"/outage"] = func(e environment) { checkOutageAfterCommit(e, call) }
	}
	runCases(t, cases)
}

func isCommitRequest(message proto.Message) bool {
	return containsMessage[*parakvv1.CommitBatchRequest](message) || containsMessage[*parakvv1.CommitTransaction](message)
}

func isCommitResponse(message proto.Message) bool {
	return containsMessage[*parakvv1.CommitResponse](message)
}

// makeSingleDrop returns a filter that drops the first matching message, and a check that it has.
func (e environment) makeSingleDrop(isMatch func(proto.Message) bool) (filter messageFilter, checkDropped func()) {
	var hasDropped atomic.Bool
	filter = func(message proto.Message) error {
		if hasDropped.Load() || !isMatch(message) {
			return nil
		}
		hasDropped.Store(true)
		return errLost
	}
	return filter, func() { e.checkEqual("whether the proxy dropped a message", hasDropped.Load(), true) }
}

// checkAppliedOnce requires the result of makeAdd(e.prefix, "7").
func (e environment) checkAppliedOnce(commitTimestamp uint64) {
	e.Helper()
	e.checkEqual("the row of one add", e.readRows(e.prefix), []row{{e.prefix, "7", true, commitTimestamp}})
}

func checkLostMessage(e environment, call string, isLost func(proto.Message) bool) {
	dropOnce, checkDropped := e.makeSingleDrop(isLost)
	commit := e.runRequest(e.connectThroughProxy(callTimeout, dropOnce), makeCommit(call, makeAdd(e.prefix, "7")))
	checkDropped()
	e.checkAppliedOnce(commit.Timestamp)
	// After a lost response, the Go client reports a balance as unknown (docs/guide/balances.md). The others read it.
	if e.subject.name != "go" || !slices.Equal(commit.Balances, []string{"unknown"}) {
		e.checkEqual("the returned balance", commit.Balances, []string{"7"})
	}
}

// checkLateRequest delivers a commit after its call has failed and its retry has committed.
func checkLateRequest(e environment) {
	var delayed atomic.Pointer[parakvv1.CommitBatchRequest]
	dropOnce, checkDropped := e.makeSingleDrop(func(message proto.Message) bool {
		delayed.Store(findMessage[*parakvv1.CommitBatchRequest](message))
		return delayed.Load() != nil
	})
	commit := e.runRequest(e.connectThroughProxy(callTimeout, dropOnce), makeBatch(makeAdd(e.prefix, "7")))
	checkDropped()
	// The row shows the effect of the delivery.
	_, _ = getStub(e, e.cluster).CommitBatch(e.Context(), delayed.Load())
	e.checkAppliedOnce(commit.Timestamp)
}

// checkOutageAfterCommit drops the response of a commit, and every later message.
func checkOutageAfterCommit(e environment, call string) {
	var isDown bool
	e.checkAmbiguousCommit(call, func(message proto.Message) error {
		isDown = isDown || isCommitResponse(message)
		if isDown {
			return errLost
		}
		return nil
	})
}

// checkRefusedOutcome fails every call after a commit with a definite code, which says nothing about that commit.
func checkRefusedOutcome(e environment) {
	var hasCommitted bool
	e.checkAmbiguousCommit("batch", func(message proto.Message) error {
		if hasCommitted {
			return status.Error(codes.InvalidArgument, "the proxy refuses the call")
		}
		hasCommitted = isCommitResponse(message)
		if hasCommitted {
			return errLost
		}
		return nil
	})
}

func (e environment) checkAmbiguousCommit(call string, filter messageFilter) {
	failure := e.connectThroughProxy(outageTimeout, filter)(makeCommit(call, makeAdd(e.prefix, "7"))).Error
	e.checkEqual("the error of an unresolved commit", failure.Kind, "ambiguous")
	outcome := e.runRequest(e.connectDirectly(), request{Call: "outcome", TransactionID: failure.TransactionID})
	e.checkAppliedOnce(outcome.Timestamp)
}
