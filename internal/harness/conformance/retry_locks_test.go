package conformance

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestRetriesLockTheReadsThatHaveConflicted(t *testing.T) {
	runCases(t, map[string]conformanceCase{
		"get": func(e environment) {
			checkRetryLock(e, request{Call: "increment", Keys: []binary{e.prefix + "hot"}}, 2)
		},
		"scan": func(e environment) {
			checkRetryLock(e, request{Call: "scan", Start: e.prefix + "h", End: e.prefix + "i"}, 3)
		},
	})
}

// checkRetryLock writes the hot key before each commit whose read has no lock.
func checkRetryLock(e environment, read request, expectedAttemptCount int64) {
	runDirectly, write := e.connectDirectly(), makeBatch(makePut(e.prefix+"hot", "1"))
	e.runRequest(runDirectly, write)
	var attemptCount atomic.Int64
	var isLocked atomic.Bool
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		if get, scan := findMessage[*parakvv1.GetRequest](message), findMessage[*parakvv1.ScanRequest](message); get != nil || scan != nil {
			attemptCount.Add(1)
			isLocked.Store(get.GetIsRetryLock() || scan.GetIsRetryLock())
		} else if containsMessage[*parakvv1.CommitTransaction](message) && !isLocked.Load() {
			runDirectly(write)
		}
		return nil
	})
	e.runRequest(run, request{Call: "transaction", Steps: []request{read, makeBatch(makePut(e.prefix+"report", "1"))}})
	e.checkEqual("has_enough_attempts", attemptCount.Load() >= expectedAttemptCount, true)
	e.checkEqual("is_locked", isLocked.Load(), true)
}
