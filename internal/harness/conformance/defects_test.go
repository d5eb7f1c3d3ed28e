package conformance

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// failureRecorder records the first fatal failure of a case, and ends its goroutine without failing the test.
type failureRecorder struct {
	testing.TB
	failure string
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.failure = fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

// startNaiveDriver commits the first operation of a batch on bare stubs. It converts the delta through a float64,
// passes no after_timestamp, and treats every error as definite: it retries up to attemptCount, with new IDs.
func startNaiveDriver(t testing.TB, config driverConfig, attemptCount int) driver {
	connection, err := grpc.NewClient(config.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	checkNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	stub := parakvv1.NewKeyValueClient(connection)
	return func(sent request) response {
		key := []byte(sent.Operations[0].Key)
		delta, _ := strconv.ParseFloat(sent.Operations[0].Delta, 64)
		add := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: key, Delta: int64(delta), CreateIfAbsent: true, WithResult: true}
		for range attemptCount {
			created, err := stub.CreateTransactionId(t.Context(), &parakvv1.CreateTransactionIdRequest{RecordKey: key})
			if err != nil {
				continue
			}
			commit, err := stub.CommitBatch(t.Context(), &parakvv1.CommitBatchRequest{TransactionId: created.GetTransactionId(), Operations: []*parakvv1.Operation{add}})
			if err == nil {
				return response{Timestamp: commit.GetCommitTimestamp(), Balances: []string{commit.GetBalances()[0].GetValue()}}
			}
		}
		return response{Error: callError{Kind: "unavailable"}}
	}
}

func TestCasesDetectDefectiveClients(t *testing.T) {
	cluster := startCluster(t)
	checkLostResponse := func(e environment) { checkLostMessage(e, "batch", isCommitResponse) }
	for _, test := range []struct {
		defect          string
		attemptCount    int
		runCase         conformanceCase
		expectedFailure string
	}{
		{"repeats a commit", 100, checkLostResponse, "Value:14"},
		{"retries without aborting the first attempt", 100, checkLateRequest, "Value:14"},
		{"reports an unknown outcome as a failure", 100, checkRefusedOutcome, "actual=unavailable, expected=ambiguous"},
		{"does not resolve a commit", 1, checkLostResponse, "Kind:unavailable"},
		{"rounds amounts", 100, checkIntegersAreExact, "actual=[9007199254740992]"},
		{"omits after_timestamp", 100, checkAfterTimestamp, "after_timestamp of a batch: actual=0"},
	} {
		t.Run(test.defect, func(t *testing.T) {
			recorder := &failureRecorder{TB: t}
			subject := implementation{"naive", func(t testing.TB, config driverConfig) driver { return startNaiveDriver(t, config, test.attemptCount) }}
			caseEnded := make(chan struct{})
			go func() {
				defer close(caseEnded)
				test.runCase(environment{recorder, cluster, subject, binary(t.Name())})
			}()
			<-caseEnded
			if !strings.Contains(recorder.failure, test.expectedFailure) {
				t.Errorf("the case failed with %q, expected %q", recorder.failure, test.expectedFailure)
			}
		})
	}
}
