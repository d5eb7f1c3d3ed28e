package client

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestStepsHaveConsecutiveNumbersDespiteMerges(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	transaction := beginTransaction(t, cluster.connect(t, Config{}))
	for range 3 {
		for range 100 {
			testcheck.RequireNoError(t, transaction.Apply(t.Context(), Put([]byte("key"), nil)))
		}
		_, err := transaction.Get(t.Context(), []byte("key"))
		testcheck.RequireNoError(t, err)
	}
	_, err := transaction.Commit(t.Context())
	testcheck.RequireNoError(t, err)
	requests := cluster.listRequests(isAnyRequest)
	if len(requests) < 4 {
		t.Fatalf("step_count=%d, expected at least 3 reads and the commit", len(requests))
	}
	for index, received := range requests {
		if number := received.GetStep().GetStepNumber(); number != uint32(index+1) {
			t.Fatalf("step_index=%d has step_number=%d", index, number)
		}
	}
}
