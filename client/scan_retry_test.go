package client

import (
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestSecondRetryLocksTheScannedSpanOfItsConflict(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	respondWithConflict := func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		response := responseConflict(node, request)
		response.GetError().Key = []byte("fees/eur")
		return response
	}
	cluster.scriptHandlers(respondWithConflict, respondWithConflict)
	_, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(txn *Transaction) error {
		for _, prefix := range []string{"fees/", "rates/"} {
			for _, err := range txn.Scan(t.Context(), MakePrefixSpan([]byte(prefix)), ScanOptions{Limit: 1}) {
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
	testcheck.RequireNoError(t, err)
	var forUpdate []bool
	for _, scan := range cluster.listRequests(func(request *parakvv1.Request) bool { return request.GetStep().GetScan() != nil }) {
		forUpdate = append(forUpdate, scan.GetStep().GetScan().ForUpdate)
	}
	requireEqual(t, "for_update", fmt.Sprint(forUpdate), "[false false true false]")
}

func TestRetryOfAShardedScanLocksEveryShard(t *testing.T) {
	const shardCount = 8
	prefix, err := NewShardedPrefix([]byte("audit/"), shardCount)
	testcheck.RequireNoError(t, err)
	cluster := startFakeCluster(t, "a")
	// Every shard has a writer, so each scan without a lock conflicts.
	cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		if scan := request.GetStep().GetScan(); scan != nil && !scan.ForUpdate {
			response := responseConflict(node, request)
			response.GetError().Key = scan.Span.Start
			return response
		}
		return respondWithSuccess(node, request)
	})
	result, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(txn *Transaction) error {
		for _, err := range txn.ScanSharded(t.Context(), prefix, Span{}, ScanOptions{}) {
			return err
		}
		return nil
	})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 5)
}

func TestRetryLocksAllReadsAfterConflictsOnSeveralKeys(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		if get := request.GetStep().GetGet(); get != nil && !get.ForUpdate {
			response := responseConflict(node, request)
			response.GetError().Key = get.Keys[0]
			return response
		}
		return respondWithSuccess(node, request)
	})
	result, err := cluster.connect(t, Config{}).RunTransaction(t.Context(), func(txn *Transaction) (err error) {
		for index := 0; index < 20 && err == nil; index++ {
			_, err = txn.Get(t.Context(), []byte{byte(index)})
		}
		return err
	})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 4)
}
