package client

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestBatchIDNamesItsNodeRecordKeyAndDeadline(t *testing.T) {
	cluster := startFakeCluster(t, "a", "a")
	start := time.Now()
	db := cluster.connect(t, Config{CommitProtocol: CommitProtocolTwoRound})
	result, err := db.CommitBatch(t.Context(), CheckExists(keyA), Put(keyB, someValue))
	testcheck.RequireNoError(t, err)

	request := cluster.listRequests(isBatch)[0]
	id := decodeID(t, request.GetCommitBatch().TransactionId)
	requireEqual(t, "result ID", result.TransactionID.String(), TransactionID(id.Encode()).String())
	requireEqual(t, "cluster ID", id.ClusterID, cluster.id)
	requireEqual(t, "node ID", id.NodeID, request.node.address.NodeId)
	requireEqual(t, "record key", string(id.RecordKey), "b")
	requireEqual(t, "protocol", request.GetCommitBatch().Options.CommitProtocol, parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND)
	timeout := time.Duration(id.DeadlineMicroseconds-fakeClusterMicroseconds) * time.Microsecond
	expected := parakvv1.DefaultRequestTimeout * 90 / 100
	if slack := time.Since(start); (timeout - expected).Abs() > slack {
		t.Fatalf("timeout=%v, expected %v within %v", timeout, expected, slack)
	}
}

func TestCommitDeadlineLeavesTimeToLearnTheOutcome(t *testing.T) {
	deadline := time.Now().Add(time.Hour)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	requireEqual(t, "reserve", deadline.Sub(computeCommitDeadline(ctx)), maxOutcomeReserve)
}

func TestConflictIsRetriedWithNewIDAndOriginalPriority(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	cluster.scriptHandlers(responseConflict, responseConflict, responseConflict, responseConflict, responseConflict)
	result, err := cluster.connect(t, Config{}).Put(t.Context(), keyA, someValue)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 6)
	ids := map[string]bool{}
	for index, request := range cluster.listRequests(isBatch) {
		ids[string(request.GetCommitBatch().TransactionId)] = true
		requireEqual(t, "priority", request.GetCommitBatch().Options.GetPriority(), uint64(min(index, 1)*fakePriority))
	}
	requireEqual(t, "distinct ID count", len(ids), 6)
}

func TestUnavailableIsRetriedOnAnotherNode(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.scriptHandlers(responseUnavailable)
	_, err := cluster.connect(t, Config{Zone: "a"}).Put(t.Context(), keyA, someValue)
	testcheck.RequireNoError(t, err)
	requests := cluster.listRequests(isAnyRequest)
	requireEqual(t, "request count", len(requests), 2)
	requireEqual(t, "zone of the retry", requests[1].node.address.Zone, "b")
}

func TestRetriesEndWithTheLastDefiniteError(t *testing.T) {
	db := &DB{config: Config{MaxConcurrentCalls: 1}}
	state := &attemptState{deadline: time.Now()}
	err := db.runAttempts(t.Context(), state, func() error { return &ConflictError{Key: keyA} })
	requireErrorIs(t, err, context.DeadlineExceeded)
	requireEqual(t, "key", string(requireErrorAs[*ConflictError](t, err).Key), "a")
	requireEqual(t, "attempt count", state.attemptCount, 1)
}

func TestOverloadIsRetriedWithinABudget(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	cluster.setHandler(responseOverloaded)
	db := cluster.connect(t, Config{})
	result, err := db.Put(t.Context(), keyA, someValue)
	requireErrorIs(t, err, ErrOverloaded)
	requireEqual(t, "attempt count", result.AttemptCount, 1+maxOverloadRetryCount)

	for db.overloadBudget.allowRetry() {
	}
	result, err = db.Put(t.Context(), keyA, someValue)
	requireErrorIs(t, err, ErrOverloaded)
	requireEqual(t, "attempt count without budget", result.AttemptCount, 1)

	cluster.scriptHandlers(respondWithSuccess, responseOverloaded)
	for range 2 {
		_, err = db.Put(t.Context(), keyA, someValue)
		testcheck.RequireNoError(t, err)
	}
}

func TestPermanentErrorsAreNotRetried(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	for reason, expected := range map[parakvv1.ErrorReason]error{
		parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED: ErrConditionFailed,
		parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT: ErrInvalidArgument,
		parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED:   ErrLimitExceeded,
		parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:  ErrHistoryExpired,
	} {
		cluster.scriptHandlers(respondWithError(reason))
		_, err := db.Put(t.Context(), keyA, someValue)
		requireErrorIs(t, err, expected)
	}
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 4)
}

func TestInvalidRequestsAreNotSent(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	repeat := func(operation Operation, count int) []Operation { return slices.Repeat([]Operation{operation}, count) }
	for expected, operations := range map[string][]Operation{
		"operations is empty":                    nil,
		"key is empty":                           {Delete(nil)},
		"is not an operation type":               {{}},
		"apply only to OPERATION_TYPE_ADD":       {Put(keyA, nil).WithMinimum(0)},
		"minimum and allow_negative":             {Add(keyA, 1).WithMinimum(math.MinInt64).AllowNegative()},
		"key_bytes=4097 exceeds":                 {Delete(make([]byte, parakvv1.MaxKeyBytes+1))},
		"value_bytes=1048577 exceeds":            {Put(keyA, make([]byte, parakvv1.MaxValueBytes+1))},
		"write_count=10001 exceeds":              repeat(Delete(keyA), parakvv1.MaxWriteCount+1),
		"exceeds max_transaction_bytes=16777216": repeat(Put(keyA, make([]byte, parakvv1.MaxValueBytes)), 16),
	} {
		_, err := db.CommitBatch(t.Context(), operations...)
		if !errors.Is(err, ErrInvalidArgument) && !errors.Is(err, ErrLimitExceeded) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected it to contain %q", err, expected)
		}
	}
	longestKey := bytes.Repeat(keyA, parakvv1.MaxKeyBytes)
	_, err := db.GetMany(t.Context(), slices.Repeat([][]byte{longestKey}, parakvv1.MaxReadKeyCount)...)
	requireEqual(t, "limit name", requireErrorAs[*LimitExceededError](t, err).Name, "max_message_bytes")
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 0)
}

func TestCallBeyondMaxConcurrentCallsIsRejectedUnsent(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{MaxConcurrentCalls: 1})
	cluster.scriptHandlers(func(*fakeNode, *parakvv1.Request) *parakvv1.Response { return nil })
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		_, _ = db.Get(ctx, keyA)
	}()
	waitUntil(t, "the first call is sent", func() bool { return len(cluster.listRequests(isAnyRequest)) == 1 })
	if _, err := db.Put(t.Context(), keyA, nil); !errors.Is(err, ErrOverloaded) || len(cluster.listRequests(isBatch)) > 0 {
		t.Fatalf("error=%v, expected ErrOverloaded without a request", err)
	}
	cancel()
	<-finished
	_, err := db.Put(t.Context(), keyA, nil)
	testcheck.RequireNoError(t, err)
}
