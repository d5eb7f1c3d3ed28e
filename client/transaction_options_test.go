package client

import (
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestTransactionsCarryTheLatestCommitTimestamp(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db, key := cluster.connect(t, Config{}), []byte("key")
	for range 2 {
		_, err := db.CommitBatch(t.Context(), Add(key, 1))
		testcheck.RequireNoError(t, err)
	}
	_, err := db.RunTransaction(t.Context(), func(txn *Transaction) error { return txn.Add(t.Context(), key, 1) })
	testcheck.RequireNoError(t, err)

	var actual []uint64
	for _, request := range cluster.listRequests(func(r *parakvv1.Request) bool { return r.GetCommitBatch() != nil || r.GetStep().GetBegin() != nil }) {
		actual = append(actual, max(request.GetCommitBatch().GetOptions().GetAfterTimestamp(), request.GetStep().GetBegin().GetOptions().GetAfterTimestamp()))
	}
	if expected := []uint64{0, fakeCommitTimestamp, fakeCommitTimestamp}; !slices.Equal(actual, expected) {
		t.Fatalf("after_timestamps=%v, expected %v", actual, expected)
	}
}
