package conformance

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestAmbiguityNeedsLostContactAndIsFinal(t *testing.T) {
	runCases(t, map[string]conformanceCase{
		"lateOutcome":        checkLateOutcome,
		"closeDuringCommit":  checkCloseDuringCommit,
		"readAfterAmbiguity": checkReadAfterAmbiguityIsFinal,
	})
}

// checkLateOutcome withholds the outcome beyond the client's timeout, while the nodes answer its probes.
func checkLateOutcome(e environment) {
	// The Go client asks on the stream that carries its pings, and client/outcome_wait_test.go delays those responses.
	e.requireLanguage("typescript", "python")
	var commitTime time.Time
	run := e.connectThroughProxy(outageTimeout, func(message proto.Message) error {
		if isCommitResponse(message) {
			commitTime = time.Now()
			return errLost
		}
		if containsMessage[*parakvv1.GetOutcomeResponse](message) && time.Since(commitTime) < outageTimeout+time.Second {
			return errLost
		}
		return nil
	})
	e.checkAppliedOnce(e.runRequest(run, makeBatch(makeAdd(e.prefix, "7"))).Timestamp)
}

func checkCloseDuringCommit(e environment) {
	committed := make(chan struct{}, 1)
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		if isCommitResponse(message) {
			committed <- struct{}{}
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	})
	go func() {
		<-committed
		run(request{Call: "close"})
	}()
	e.checkAppliedOnce(e.runRequest(run, makeBatch(makeAdd(e.prefix, "7"))).Timestamp)
}

// checkReadAfterAmbiguityIsFinal delivers a commit after its caller has received the ambiguous error.
func checkReadAfterAmbiguityIsFinal(e environment) {
	var delayed atomic.Pointer[parakvv1.CommitBatchRequest]
	run := e.connectThroughProxy(outageTimeout, func(message proto.Message) error {
		if delayed.Load() != nil {
			return status.Error(codes.InvalidArgument, "the proxy refuses the call")
		}
		delayed.Store(findMessage[*parakvv1.CommitBatchRequest](message))
		if delayed.Load() != nil {
			return errLost
		}
		return nil
	})
	e.checkEqual("the error of an unresolved commit", run(makeBatch(makeAdd(e.prefix, "7"))).Error.Kind, "ambiguous")
	_, _ = getStub(e, e.cluster).CommitBatch(e.Context(), delayed.Load())
	e.checkValues([]binary{e.prefix}, "")
}

func TestBurstOfCommitsIsNeverAmbiguous(t *testing.T) {
	cluster := startCluster(t)
	for _, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name + "/")}
			config := makeConfig(cluster)
			config.TimeoutMilliseconds = parakvv1.DefaultRequestTimeout.Milliseconds()
			// Each call of Python needs a thread.
			keys := make([]binary, map[bool]int{false: 20_000, true: 1000}[subject.name == "python"])
			for index := range keys {
				keys[index] = e.prefix + binary(strconv.Itoa(index))
			}
			run := subject.startDriver(t, config)
			e.waitForSuccess(run, makeGet(e.prefix))
			countByKind := map[string]int{}
			for _, failure := range e.runRequest(run, request{Call: "burst", Keys: keys}).Errors {
				countByKind[failure.Kind]++
			}
			t.Logf("the results by error are %v", countByKind)
			e.checkEqual("the number of ambiguous commits", countByKind["ambiguous"], 0)
			rows := e.runRequest(startGoDriver(t, makeConfig(cluster)), request{Call: "scan", Start: e.prefix, End: e.prefix + "z"}).Rows
			e.checkEqual("the number of rows", len(rows), countByKind[""])
			e.checkEqual("whether any commit succeeded", len(rows) > 0, true)
		})
	}
}
