package conformance

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A client reports ambiguity at its timeout, when the ID's deadline must have passed even if cluster time runs slow.
func TestDeadlineOfAnIDPassesWithinTheTimeoutOnASlowClusterClock(t *testing.T) {
	runCases(t, map[string]conformanceCase{"batch": func(e environment) {
		var sent atomic.Pointer[parakvv1.CommitBatchRequest]
		run := e.connectThroughProxy(parakvv1.MaxTimeout, func(message proto.Message) error {
			sent.CompareAndSwap(nil, findMessage[*parakvv1.CommitBatchRequest](message))
			return nil
		})
		e.runRequest(run, makeBatch(makePut(e.prefix, "1")))
		id, err := parakvv1.DecodeTransactionID(sent.Load().GetTransactionId())
		checkNoError(e, err)
		snapshot, err := getStub(e, e.cluster).OpenSnapshot(e.Context(), &parakvv1.OpenSnapshotRequest{})
		checkNoError(e, err)
		remaining := time.Duration(id.DeadlineMicroseconds-hlc.Timestamp(snapshot.ReadTimestamp).Microseconds()) * time.Microsecond
		// Cluster time runs 1% slow, and chrony makes the client's clock up to 1/12 fast.
		if limit := parakvv1.MaxTimeout * 99 / 100 * 12 / 13; remaining > limit {
			e.Fatalf("the deadline is remaining=%v ahead, expected at most %v", remaining, limit)
		}
	}})
}
