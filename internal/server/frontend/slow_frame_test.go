package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// commitAfterUpload commits a transaction whose stream has received large frames for three idle timeouts.
func commitAfterUpload(t *testing.T, frameDuration time.Duration) *parakvv1.Error {
	const idleTimeout = time.Second
	cluster, err := simulation.NewCluster(simulation.Config{Seed: 1, GroupCount: 1})
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	testcheck.RequireNoError(t, cluster.WaitUntilConverged(time.Minute))
	host := cluster.Hosts[0]
	var frame parakvv1.ResponseFrame
	host.GetNode().DescribeInFrame(&frame)
	id := parakvv1.TransactionID{
		ClusterID: frame.ClusterId, NodeID: frame.NodeId, Incarnation: frame.Incarnation, RecordKey: []byte("a"),
		DeadlineMicroseconds: host.GetNode().ReadClusterTime().Add(time.Minute).Microseconds(),
	}.Encode()
	runStep := func(step *parakvv1.TransactionStep) *parakvv1.Error {
		step.TransactionId, step.Operations = id, []*parakvv1.Operation{{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: []byte("a")}}
		response, err := cluster.AwaitResponse(host.Submit(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}))
		testcheck.RequireNoError(t, err)
		return response.GetError()
	}
	if failure := runStep(&parakvv1.TransactionStep{StepNumber: 1, Begin: &parakvv1.BeginTransaction{IdleTimeoutMicroseconds: uint64(idleTimeout.Microseconds())}}); failure != nil {
		t.Fatal(failure)
	}

	// The simulation is not thread-safe, so each check of heartbeats waits for checkDue.
	checkDue := make(chan struct{})
	stream := &requestStream{backend: NewBackend(t.Context(), host.GetNode(), nil), transactions: openTransactions{}, wakeSender: func() {}}
	stream.getTraffic = func() streamTraffic {
		<-checkDue
		return streamTraffic{hasUnreadInput: true}
	}
	stream.acceptsProgressFrames.Store(true)
	if failure := stream.transactions.addTransaction(id, true, host.GetNode().ReadClusterTime); failure != nil {
		t.Fatal(failure)
	}
	go stream.watchHeartbeats()
	for elapsed := heartbeatCheckInterval; elapsed < 3*idleTimeout; elapsed += heartbeatCheckInterval {
		if stream.reportProgress(1 << 20); elapsed%frameDuration == 0 {
			stream.submitFrame(&decodedFrame{}, false)
		}
		checkDue <- struct{}{}
		synctest.Wait()
		testcheck.RequireNoError(t, cluster.RunFor(heartbeatCheckInterval))
	}
	clear(stream.transactions)
	checkDue <- struct{}{}
	synctest.Wait()
	return runStep(&parakvv1.TransactionStep{StepNumber: 2, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}})
}

func TestOnlyASlowFramePostponesTheIdleTimeout(t *testing.T) {
	for frameDuration, isCommitted := range map[time.Duration]bool{time.Minute: true, 200 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			if failure := commitAfterUpload(t, frameDuration); (failure == nil) != isCommitted {
				t.Errorf("frame_duration=%v: failure=%v, expected is_committed=%t", frameDuration, failure, isCommitted)
			}
		})
	}
}
