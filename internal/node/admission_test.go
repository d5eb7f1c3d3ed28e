package node

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	testMaxLimit = 4096
	slowLatency  = congestedLatency + time.Millisecond
)

var (
	batchResponse = &parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: &parakvv1.CommitResponse{}}}
	stepResponse  = &parakvv1.Response{Body: &parakvv1.Response_Step{Step: &parakvv1.TransactionStepResponse{
		Result: &parakvv1.TransactionStepResponse_Commit{Commit: &parakvv1.CommitResponse{}},
	}}}
	readResponse  = &parakvv1.Response{Body: &parakvv1.Response_Get{Get: &parakvv1.GetResponse{}}}
	errorResponse = &parakvv1.Response{Body: &parakvv1.Response_Error{Error: &parakvv1.Error{}}}
)

type responses struct {
	response *parakvv1.Response
	count    int
	latency  time.Duration
}

// runInterval observes the responses and ends one admission interval.
func runInterval(a *admission, interval []responses) {
	for _, group := range interval {
		for range group.count {
			a.observeResponse(group.response, requestLoad{}, 0, 0, group.latency)
		}
	}
	a.adjustLimit(a.intervalStart + admissionInterval)
}

func TestAdmissionLimitDropsOnlyForAStandingQueue(t *testing.T) {
	// 200 answers in 200 ms are 300 in congestedLatency.
	slow := responses{batchResponse, 200, slowLatency}
	for name, test := range map[string]struct {
		intervals [][]responses
		expected  int64
	}{
		"one slow interval":          {[][]responses{{slow}}, testMaxLimit},
		"two slow intervals":         {[][]responses{{slow}, {slow}}, 300},
		"slow interactive commits":   {[][]responses{{slow}, {{stepResponse, 200, slowLatency}}}, 300},
		"half fast commits":          {[][]responses{{slow}, {slow, {batchResponse, 200, congestedLatency}}}, testMaxLimit},
		"just under half fast":       {[][]responses{{slow}, {slow, {batchResponse, 199, congestedLatency}}}, 598},
		"a few fast commits":         {[][]responses{{slow}, {slow, {batchResponse, 20, congestedLatency}}}, 330},
		"an outage between":          {[][]responses{{slow}, {}, {slow}}, testMaxLimit},
		"slow reads":                 {[][]responses{{slow}, {{readResponse, 200, slowLatency}}}, testMaxLimit},
		"fast reads add throughput":  {[][]responses{{slow}, {slow, {readResponse, 200, 0}}}, 600},
		"refusals add no throughput": {[][]responses{{slow}, {slow, {errorResponse, 5000, 0}}}, 300},
		"no growth while congested":  {[][]responses{{slow}, {slow}, {slow, slow}}, 300},
		"minimum":                    {[][]responses{{slow}, {{batchResponse, 1, slowLatency}}}, minActiveLimit},
	} {
		var a admission
		a.start(testMaxLimit)
		for _, interval := range test.intervals {
			runInterval(&a, interval)
		}
		if limit := a.limit.Load(); limit != test.expected {
			t.Errorf("%s: limit=%d, expected %d", name, limit, test.expected)
		}
	}
}

func TestAdmissionLimitReturnsGraduallyToItsMaximum(t *testing.T) {
	var a admission
	a.start(testMaxLimit)
	a.limit.Store(minActiveLimit)
	if a.adjustLimit(admissionInterval - 1); a.limit.Load() != minActiveLimit {
		t.Fatalf("limit=%d before the interval ended, expected %d", a.limit.Load(), minActiveLimit)
	}
	for range 40 {
		previous := a.limit.Load()
		if runInterval(&a, nil); a.limit.Load() > previous*5/4 {
			t.Fatalf("limit=%d one interval after %d, expected at most a quarter more", a.limit.Load(), previous)
		}
	}
	if limit := a.limit.Load(); limit != testMaxLimit {
		t.Fatalf("limit=%d, expected %d", limit, testMaxLimit)
	}
}

func TestLargeRequestsCauseNoRejectionOfASmallOne(t *testing.T) {
	var a admission
	a.start(minActiveLimit)
	value := make([]byte, parakvv1.MaxValueBytes)
	submitPut := func(valueBytes int) (excess string) {
		batch := &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{{Value: value[:valueBytes]}}}
		request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
		return a.describeExcess(request, a.addLoad(estimateLoad(request, request.SizeVT())))
	}
	for range maxActiveBytes / len(value) {
		submitPut(len(value))
	}
	if largeExcess, smallExcess := submitPut(len(value)), submitPut(100); largeExcess == "" || smallExcess != "" {
		t.Fatalf("large_excess=%q and small_excess=%q, expected only the first", largeExcess, smallExcess)
	}
}

func TestBulkReadsAreLimitedByKeyCountAndLeaveRoomForOtherRequests(t *testing.T) {
	var a admission
	a.start(4096)
	submitGet := func(keyCount int) (requestLoad, string) {
		request := &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: make([][]byte, keyCount)}}}
		load := estimateLoad(request, request.SizeVT())
		return load, a.describeExcess(request, a.addLoad(load))
	}
	response := func(load requestLoad) {
		a.observeResponse(&parakvv1.Response{}, load, 0, 0, 0)
	}
	var admitted requestLoad
	for range maxBulkReadKeyCount / parakvv1.MaxReadKeyCount {
		var excess string
		if admitted, excess = submitGet(parakvv1.MaxReadKeyCount); excess != "" {
			t.Fatalf("a read within the limit was refused: %s", excess)
		}
	}
	rejected, excess := submitGet(parakvv1.MaxReadKeyCount)
	if !strings.Contains(excess, "max_bulk_read_key_count=32768") {
		t.Fatalf("excess=%q, expected max_bulk_read_key_count", excess)
	}
	for _, keyCount := range []int{smallReadKeyCount, parakvv1.MaxReadKeyCount + 1} {
		if _, excess = submitGet(keyCount); excess != "" {
			t.Fatalf("a read of key_count=%d was refused: %s", keyCount, excess)
		}
	}
	response(rejected)
	response(admitted)
	if _, excess = submitGet(parakvv1.MaxReadKeyCount); excess != "" {
		t.Fatalf("a read was refused after another was answered: %s", excess)
	}
}
