package simulation

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// countCongestionRejections submits two puts per millisecond for 2.5 s, and calls
// beforePut with the elapsed time. Every put must commit or be rejected for congestion.
func countCongestionRejections(t *testing.T, timeout time.Duration, beforePut func(*Host, time.Duration)) (rejectionCount int) {
	const interval = 500 * time.Microsecond
	c := startCluster(t)
	var calls []*Call
	for elapsed := time.Duration(0); elapsed < 2500*time.Millisecond; elapsed += interval {
		for _, host := range c.Hosts {
			beforePut(host, elapsed)
		}
		operations := encodeOperations([]history.Operation{{Type: history.OperationPut, Key: fmt.Sprint("a", elapsed)}})
		calls = append(calls, c.Hosts[0].Submit(&parakvv1.Request{
			TimeoutMicroseconds: uint64(timeout.Microseconds()),
			Body:                &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: operations}},
		}))
		testcheck.RequireNoError(t, c.RunFor(interval))
	}
	for _, call := range calls {
		response, err := c.AwaitResponse(call)
		testcheck.RequireNoError(t, err)
		if failure := response.GetError(); failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
			rejectionCount++
		} else if response.GetCommitBatch() == nil {
			t.Fatalf("response=%v, expected a commit or a rejection for congestion", response)
		}
	}
	return rejectionCount
}

func TestSlowSyncsCauseNoRejection(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 10 * time.Second} {
		if count := countCongestionRejections(t, timeout, func(host *Host, _ time.Duration) { host.SyncDelay = 80 * time.Millisecond }); count > 0 {
			t.Errorf("timeout=%v: rejection_count=%d, expected 0", timeout, count)
		}
	}
}

func TestShortStallCausesNoRejection(t *testing.T) {
	for name, stall := range map[string]struct{ start, end func(*Host) }{
		"stalled disks": {(*Host).StallDisk, (*Host).ResumeDisk},
		"slow syncs":    {func(host *Host) { host.SyncDelay = 120 * time.Millisecond }, func(host *Host) { host.SyncDelay = 0 }},
	} {
		count := countCongestionRejections(t, time.Second, func(host *Host, elapsed time.Duration) {
			if elapsed == time.Second {
				stall.start(host)
			}
			if elapsed == 1200*time.Millisecond {
				stall.end(host)
			}
		})
		if count > 0 {
			t.Errorf("%s: rejection_count=%d, expected 0", name, count)
		}
	}
}
