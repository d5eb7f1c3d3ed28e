package node

import (
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestLargeRequestsCauseNoRejectionOfASmallOne(t *testing.T) {
	budgets, value := newRequestBudgets(), make([]byte, parakvv1.MaxValueBytes)
	submitPut := func(valueBytes int) *parakvv1.Error {
		batch := &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{{Value: value[:valueBytes]}}}
		request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
		return budgets.reserveLoad(estimateLoad(request, request.SizeVT()))
	}
	for range budgets.requests.LargeBytes / len(value) {
		submitPut(len(value))
	}
	if largeFailure, smallFailure := submitPut(len(value)), submitPut(100); largeFailure == nil || smallFailure != nil {
		t.Fatalf("large_failure=%v and small_failure=%v, expected only the first", largeFailure, smallFailure)
	}
}

func TestBulkReadsAreLimitedByKeyCountAndLeaveRoomForOtherRequests(t *testing.T) {
	budgets := newRequestBudgets()
	submitGet := func(keyCount int) (requestLoad, *parakvv1.Error) {
		request := &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: make([][]byte, keyCount)}}}
		load := estimateLoad(request, request.SizeVT())
		return load, budgets.reserveLoad(load)
	}
	const readKeyCount = 4096
	var admitted requestLoad
	var failure *parakvv1.Error
	for range maxBulkReadKeyCount / readKeyCount {
		if admitted, failure = submitGet(readKeyCount); failure != nil {
			t.Fatalf("a read within the limit was rejected: %v", failure)
		}
	}
	if _, failure = submitGet(smallReadKeyCount + 1); !strings.Contains(failure.GetMessage(), "max_bulk_read_key_count=32768") {
		t.Fatalf("failure=%v, expected max_bulk_read_key_count", failure)
	}
	for _, keyCount := range []int{smallReadKeyCount, parakvv1.MaxReadKeyCount + 1} {
		if _, failure = submitGet(keyCount); failure != nil {
			t.Fatalf("a read of key_count=%d was rejected: %v", keyCount, failure)
		}
	}
	budgets.addLoad(admitted, -1)
	if _, failure = submitGet(readKeyCount); failure != nil {
		t.Fatalf("a read was rejected after another had its response: %v", failure)
	}
}
