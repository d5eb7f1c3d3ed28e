package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func beginTransaction(t *testing.T, db *DB) *Transaction {
	txn, err := db.BeginTransaction(t.Context())
	testcheck.RequireNoError(t, err)
	return txn
}

func waitForRollbacks(t *testing.T, cluster *fakeCluster, expectedCount int) {
	waitUntil(t, "the rollbacks", func() bool { return len(cluster.listRequests(isRollback)) == expectedCount })
}

func TestQueuedStepsMergeAndOwnTheirBytes(t *testing.T) {
	db := startFakeCluster(t, "a").connect(t, Config{})
	manual := newManualConnection()
	txn := beginTransaction(t, db)
	txn.steps.connection, txn.steps.id = manual, TransactionID("id")
	buffer := []byte("0")
	for range 3 {
		buffer[0]++
		testcheck.RequireNoError(t, txn.Put(t.Context(), buffer, buffer))
	}
	first := takeRequests(t, manual)
	testcheck.RequireNoError(t, txn.Delete(t.Context(), keyA))
	second := takeRequests(t, manual)

	requireEqual(t, "request counts", [2]int{len(first), len(second)}, [2]int{1, 1})
	var written []byte
	for _, operation := range first[0].GetStep().Operations {
		written = append(append(written, operation.Key...), operation.Value...)
	}
	requireEqual(t, "keys and values", string(written), "112233")
	requireEqual(t, "request ID", first[0].RequestId, 1)
	requireEqual(t, "transaction IDs", string(first[0].GetStep().TransactionId)+string(second[0].GetStep().TransactionId), "idid")
}

func TestTransactionBeginsAtItsFirstKeyAndStaysOnOneNode(t *testing.T) {
	cluster := startFakeCluster(t, "a", "a", "a")
	txn := beginTransaction(t, cluster.connect(t, Config{}))
	for _, key := range [][]byte{keyB, keyA, keyC} {
		testcheck.RequireNoError(t, dropValue(txn.Get(t.Context(), key)))
		testcheck.RequireNoError(t, txn.Add(t.Context(), key, 1))
	}
	result, err := txn.Commit(t.Context())
	testcheck.RequireNoError(t, err)
	id := decodeID(t, result.TransactionID)
	requireEqual(t, "record key", string(id.RecordKey), "b")
	for index, request := range cluster.listRequests(isAnyRequest) {
		requireEqual(t, "has begin", request.GetStep().Begin != nil, index == 0)
		requireEqual(t, "node ID", request.node.address.NodeId, id.NodeID)
		requireEqual(t, "same ID", bytes.Equal(request.GetStep().TransactionId, result.TransactionID), true)
	}
	requireErrorIs(t, txn.Put(t.Context(), keyA, someValue), ErrTransactionDone)
	requireErrorIs(t, dropValue(txn.Commit(t.Context())), ErrTransactionDone)
}

func TestEmptyTransactionSendsNothing(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	result, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(*Transaction) error { return nil })
	testcheck.RequireNoError(t, err)
	requireEqual(t, "commit timestamp", result.CommitTimestamp, 0)
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 0)
}

func TestCommitReportsTheFailureOfAPipelinedStep(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	// The first step fails and the node forgets the transaction.
	cluster.scriptHandlers(respondWithError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED), responseUnavailable)
	txn := beginTransaction(t, cluster.connect(t, Config{}))
	testcheck.RequireNoError(t, txn.Apply(t.Context(), PutIfAbsent(keyA, someValue)))
	waitUntil(t, "the first step", func() bool { return len(cluster.listRequests(isAnyRequest)) == 1 })
	requireErrorIs(t, dropValue(txn.Commit(t.Context())), ErrConditionFailed)
}

func TestIgnoredErrorPreventsCommit(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	_, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(txn *Transaction) error {
		testcheck.RequireNoError(t, txn.Add(t.Context(), keyA, -5))
		requireErrorIs(t, txn.Add(t.Context(), nil, 5), ErrInvalidArgument)
		return nil
	})
	requireErrorIs(t, err, ErrInvalidArgument)
	waitForRollbacks(t, cluster, 1)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
}

func TestRunTransactionRetriesConflictAndLostCoordinator(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.scriptHandlers(responseConflict, stopNode)
	result, err := cluster.connect(t, Config{Zone: "a"}).RunTransaction(t.Context(), func(txn *Transaction) error {
		if _, err := txn.Get(t.Context(), keyA); err != nil {
			return fmt.Errorf("read the balance: %w", err)
		}
		return txn.Put(t.Context(), keyA, someValue)
	})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 3)
	begins := cluster.listRequests(func(request *parakvv1.Request) bool { return request.GetStep().GetBegin() != nil })
	requireEqual(t, "priority", begins[2].GetStep().Begin.Options.GetPriority(), fakePriority)
	requireEqual(t, "zone", begins[2].node.address.Zone, "b")
	requireEqual(t, "outcome query count", len(cluster.listRequests(isOutcomeQuery)), 0)
}

func TestRetryLocksTheKeyOfItsConflict(t *testing.T) {
	cluster, otherKey := startFakeCluster(t, "a"), []byte("other")
	cluster.scriptHandlers(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		response := responseConflict(node, request)
		response.GetError().Key = keyA
		return response
	})
	_, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(txn *Transaction) error {
		_, _ = txn.Get(t.Context(), keyA) // A failure is permanent, so the next call returns it.
		_, err := txn.Get(t.Context(), otherKey)
		return err
	})
	testcheck.RequireNoError(t, err)
	var forUpdateFlags []bool
	for _, request := range cluster.listRequests(func(request *parakvv1.Request) bool { return request.GetStep().GetGet() != nil }) {
		forUpdateFlags = append(forUpdateFlags, request.GetStep().GetGet().ForUpdate)
	}
	requireEqual(t, "for_update", fmt.Sprint(forUpdateFlags), "[false true false]")
}

func TestRunTransactionRollsBackAfterErrorOrPanic(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	// A retryable error that is not the transaction's own must not rerun it.
	ownErr := errors.Join(errors.New("another call failed"), ErrConflict)
	result, err := db.RunTransaction(t.Context(), func(txn *Transaction) error {
		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
		return ownErr
	})
	requireEqual(t, "error", err, ownErr)
	requireEqual(t, "attempt count", result.AttemptCount, 1)

	defer func() {
		requireEqual(t, "panic", recover(), any("body failed"))
		waitForRollbacks(t, cluster, 2)
		requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
	}()
	_, _ = db.RunTransaction(t.Context(), func(txn *Transaction) error {
		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
		panic("body failed")
	})
}

func TestCancelledContextRollsTransactionBack(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	ctx, cancel := context.WithCancel(t.Context())
	txn, err := cluster.connect(t, Config{}).BeginTransaction(ctx)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, txn.Put(ctx, keyA, someValue))
	cancel()
	waitForRollbacks(t, cluster, 1)
	requireErrorIs(t, dropValue(txn.Commit(t.Context())), context.Canceled)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
}
