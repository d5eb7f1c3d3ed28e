package conformance

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Only Python runs a signal handler in the middle of a call. clients/python/tests/interrupts.py has the checks.
func TestPythonClientSurvivesSignalHandlers(t *testing.T) {
	if len(implementations) == 1 {
		t.Skip("the flag -driver is not set; .ci/tests/clients-test.sh sets it")
	}
	cases := map[string]conformanceCase{"readAfterInterrupt": checkReadAfterInterruptIsFinal}
	for _, call := range []string{"interrupt_at_each_point", "client_error_at_each_point", "close_at_each_point", "finalize_feed_at_each_point", "trace_calling_thread"} {
		cases[call] = func(e environment) {
			e.requireLanguage("python")
			e.runRequest(e.connectDirectly(), request{Call: call, Keys: []binary{e.prefix}})
		}
	}
	runCases(t, cases)
}

func checkReadAfterInterruptIsFinal(e environment) {
	e.requireLanguage("python")
	var delayed atomic.Pointer[parakvv1.CommitBatchRequest]
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		if batch := findMessage[*parakvv1.CommitBatchRequest](message); batch != nil {
			delayed.Store(batch)
			return errStalled
		}
		return nil
	})
	// On a busy machine, the interrupt can precede the commit.
	for delayed.Load() == nil {
		e.runRequest(run, request{Call: "interrupted_batch", Operations: []operation{makePut(e.prefix, "late")}, DurationMilliseconds: 300})
	}
	e.checkEqual("the read after the interrupt", e.runRequest(run, makeGet(e.prefix)).Rows[0].Exists, false)
	_, _ = getStub(e, e.cluster).CommitBatch(e.Context(), delayed.Load())
	e.checkValues([]binary{e.prefix}, "")
}
