package conformance

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// makeEraser returns a function that clears the first Target within a message, and reports whether that had content.
func makeEraser[Target proto.Message]() func(proto.Message) bool {
	return func(message proto.Message) bool {
		target := findMessage[Target](message)
		if proto.Size(target) == 0 {
			return false
		}
		proto.Reset(target)
		return true
	}
}

// runWithErasedResponse requires sent to succeed although erase has changed one response.
func (e environment) runWithErasedResponse(erase func(proto.Message) bool, sent request) response {
	e.Helper()
	var hasErased atomic.Bool
	received := e.runRequest(e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		hasErased.Store(hasErased.Load() || erase(message))
		return nil
	}), sent)
	e.checkEqual("whether the proxy erased a response", hasErased.Load(), true)
	return received
}

func TestIncompleteResponseIsNeverAResult(t *testing.T) {
	eraseStep := makeEraser[*parakvv1.TransactionStepResponse]()
	cases := map[string]conformanceCase{
		"snapshot": func(e environment) {
			snapshot := e.runWithErasedResponse(makeEraser[*parakvv1.OpenSnapshotResponse](), request{Call: "snapshot"})
			e.checkEqual("whether the snapshot has a timestamp", snapshot.Timestamp != 0, true)
		},
		"outcome": checkOutcomeWithoutTimestamp,
		"feed":    checkErasedFeedResponse,
	}
	for name, test := range map[string]struct {
		call  string
		erase func(proto.Message) bool
	}{
		"batch/commit":       {"batch", makeEraser[*parakvv1.CommitResponse]()},
		"transaction/commit": {"transaction", makeEraser[*parakvv1.CommitResponse]()},
		"transaction/step":   {"transaction", eraseStep},
	} {
		cases[name] = func(e environment) {
			e.checkAppliedOnce(e.runWithErasedResponse(test.erase, makeCommit(test.call, makeAdd(e.prefix, "7"))).Timestamp)
		}
	}
	for call, eraseResult := range map[string]func(proto.Message) bool{"get": makeEraser[*parakvv1.GetResponse](), "scan": makeEraser[*parakvv1.ScanResponse]()} {
		cases[call] = func(e environment) { checkErasedRead(e, call, eraseResult, false) }
		cases["transaction/"+call] = func(e environment) { checkErasedRead(e, call, eraseResult, true) }
		cases["transaction/"+call+"Step"] = func(e environment) { checkErasedRead(e, call, eraseStep, true) }
	}
	runCases(t, cases)
}

func checkErasedRead(e environment, call string, erase func(proto.Message) bool, isInTransaction bool) {
	commit := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "1")))
	read := request{Call: call, Keys: []binary{e.prefix}, Start: e.prefix, End: e.prefix + "\x00"}
	if isInTransaction {
		read = makeTransaction(read)
	}
	e.checkEqual("the rows", e.runWithErasedResponse(erase, read).Rows, []row{{e.prefix, "1", true, commit.Timestamp}})
}

// checkOutcomeWithoutTimestamp erases the response of a commit, and then the timestamp of its outcome.
func checkOutcomeWithoutTimestamp(e environment) {
	eraseCommit := makeEraser[*parakvv1.CommitResponse]()
	commit := e.runWithErasedResponse(func(message proto.Message) bool {
		eraseCommit(message)
		outcome := findMessage[*parakvv1.GetOutcomeResponse](message)
		if outcome != nil {
			outcome.CommitTimestamp = 0
		}
		return outcome != nil
	}, makeBatch(makeAdd(e.prefix, "7")))
	e.checkAppliedOnce(commit.Timestamp)
}

func checkErasedFeedResponse(e environment) {
	run := e.connectDirectly()
	first, second := e.runRequest(run, makeBatch(makePut(e.prefix, "1"))), e.runRequest(run, makeBatch(makePut(e.prefix, "2")))
	eraseResponse := makeEraser[*parakvv1.ReadChangesResponse]()
	eraseTransactions := func(message proto.Message) bool {
		return containsMessage[*parakvv1.CommittedTransaction](message) && eraseResponse(message)
	}
	// The feed ends at a later commit, so that a response follows the erased one.
	isErased := make(chan struct{})
	go func() {
		select {
		case <-isErased:
			run(makeBatch(makePut(e.prefix+"end", "3")))
		case <-e.Context().Done():
		}
	}()
	feed := e.runWithErasedResponse(func(message proto.Message) bool {
		hasErased := eraseTransactions(message)
		if hasErased {
			close(isErased)
		}
		return hasErased
	}, request{Call: "changes", Timestamp: first.Timestamp, Start: e.prefix, End: e.prefix + "f", Keys: []binary{e.prefix + "end"}})
	e.checkEqual("the first transaction", feed.Transactions[0], []row{{e.prefix, "2", true, second.Timestamp}})
}
