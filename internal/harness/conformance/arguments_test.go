package conformance

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func TestClientsCommitExactlyWhatTheyWereGiven(t *testing.T) {
	runCases(t, map[string]conformanceCase{
		"overwrittenOperations": checkOverwrittenOperations,
		"overwrittenSpans":      checkOverwrittenSpans,
		"refusedStep":           checkRefusedStep,
		"pendingRead":           checkPendingRead,
		"generatorCallback":     checkGeneratorCallback,
		"stepAfterCommit":       checkStepAfterCommit,
	})
}

// requireLanguage skips a case whose mistake the subject's language does not allow.
func (e environment) requireLanguage(names ...string) {
	if !slices.Contains(names, e.subject.name) {
		e.Skipf("the case applies only to the clients %q", names)
	}
}

func checkOverwrittenOperations(e environment) {
	run := e.connectDirectly()
	batch, step := makeBatch(makePut(e.prefix+"batch", "1")), makeBatch(makePut(e.prefix+"step", "2"))
	batch.OverwritesArguments, step.OverwritesArguments = true, true
	e.runRequest(run, makeTransaction(step))
	e.runRequest(run, batch)
	e.checkValues([]binary{e.prefix + "batch", e.prefix + "step"}, "1", "2")
}

func checkOverwrittenSpans(e environment) {
	run := e.connectDirectly()
	key := e.prefix + "b"
	timestamp := e.runRequest(run, makeBatch(makePut(key, "1"))).Timestamp
	expected := []row{{key, "1", true, timestamp}}
	read := request{Call: "scan", Start: e.prefix + "a", End: e.prefix + "c", OverwritesArguments: true}
	e.checkEqual("the scan", e.runRequest(run, read).Rows, expected)
	read.Call, read.Timestamp, read.Until = "changes", timestamp-1<<12, timestamp
	e.checkEqual("the feed", e.runRequest(run, read).Transactions, [][]row{expected})
}

func checkRefusedStep(e environment) {
	run := e.connectDirectly()
	debit, refused := makeBatch(makeAdd(e.prefix, "7")), request{Call: "invalid_ignoring_error"}
	for _, steps := range [][]request{{refused}, {debit, refused}, {debit, makeGet(e.prefix), refused}} {
		e.checkEqual("a commit after a refused step", run(makeTransaction(steps...)).Error, callError{Kind: "invalid_argument"})
	}
	e.checkValues([]binary{e.prefix}, "")
}

func checkPendingRead(e environment) {
	e.requireLanguage("typescript")
	received := e.connectDirectly()(makeTransaction(makeBatch(makeAdd(e.prefix, "7")), request{Call: "get_without_waiting", Keys: []binary{e.prefix}}))
	e.checkEqual("a commit beside a pending read", received.Error.Kind, "Error: the transaction's callback returned before its reads had finished")
	e.checkValues([]binary{e.prefix}, "")
}

func checkGeneratorCallback(e environment) {
	e.requireLanguage("typescript", "python")
	received := e.connectDirectly()(request{Call: "generator_transaction", Steps: []request{makeBatch(makeAdd(e.prefix, "7"))}})
	e.checkEqual("a callback that has not run", received.Error, callError{Kind: "invalid_argument"})
}

// checkStepAfterCommit has the client refuse a step while the proxy delays the response of the commit.
// On a busy machine the step may precede the commit, and must then prevent it.
func checkStepAfterCommit(e environment) {
	e.requireLanguage("typescript")
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		if isCommitResponse(message) {
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	})
	received := run(makeTransaction(makeBatch(makeAdd(e.prefix, "7")), makeGet(e.prefix), request{Call: "late_oversized_get", DurationMilliseconds: 250}))
	e.checkEqual("whether the row exists after error="+received.Error.Kind, e.readRows(e.prefix)[0].Exists, received.Error.Kind == "")
}
