package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// startCluster returns a converged cluster in which keys "a" and "b" are in different groups.
func startCluster(t *testing.T) *Cluster {
	t.Helper()
	c, err := NewCluster(Config{Seed: 1, SplitKeys: []string{"b"}, GroupCount: 2})
	testcheck.RequireNoError(t, err)
	t.Cleanup(c.Close)
	testcheck.RequireNoError(t, c.WaitUntilConverged(startupTimeout))
	return c
}

func submitPuts(host *Host, value string) *Call {
	operations := encodeOperations([]history.Operation{{Type: history.OperationPut, Key: "a", Value: value}, {Type: history.OperationPut, Key: "b", Value: value}})
	return host.Submit(&parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: operations}}})
}

func requireCommit(t *testing.T, c *Cluster, call *Call) {
	t.Helper()
	response, err := c.AwaitResponse(call)
	testcheck.RequireNoError(t, err)
	if response.GetCommitBatch() == nil {
		t.Fatalf("response=%v, expected a commit", response)
	}
}

func requireValues(t *testing.T, c *Cluster, host *Host, expected string) {
	t.Helper()
	request := &parakvv1.GetRequest{Keys: encodeKeys([]string{"a", "b"})}
	response, err := c.AwaitResponse(host.Submit(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: request}}))
	testcheck.RequireNoError(t, err)
	if rows := decodeRows(response.GetGet().GetRows()); len(rows) != 2 || rows[0].Value != expected || rows[1].Value != expected {
		t.Fatalf("response=%v, expected value=%q for both keys", response, expected)
	}
}

func TestCommitSurvivesPowerLossOfAllNodes(t *testing.T) {
	c := startCluster(t)
	requireCommit(t, c, submitPuts(c.Hosts[0], "1"))
	for _, host := range c.Hosts {
		host.Crash(CrashPowerLoss)
	}
	restartHosts(c.Hosts)
	testcheck.RequireNoError(t, c.WaitUntilConverged(convergenceTimeout))
	requireValues(t, c, c.Hosts[1], "1")
}

func TestHeldFramesDelayCommit(t *testing.T) {
	c := startCluster(t)
	c.Network.Interceptor = func(frame *Frame) FrameAction {
		if frame.Urgent {
			return FrameDeliver
		}
		return FrameHold
	}
	call := submitPuts(c.Hosts[0], "1")
	if err := c.RunUntil(100*time.Millisecond, call.IsDone); !errors.Is(err, ErrTimeout) {
		t.Fatalf("error=%v and response=%v without replication, expected ErrTimeout", err, call.Response)
	}
	c.Network.Interceptor = nil
	c.Network.ReleaseHeldFrames()
	requireCommit(t, c, call)
}

func TestDelayedPrepareCommitsOnDelivery(t *testing.T) {
	c := startCluster(t)
	var delayed *Frame
	c.Network.Interceptor = func(frame *Frame) FrameAction {
		if extracted := frame.ExtractEnvelopes(func(e *wire.Envelope) bool { return e.Body.GetKind() == wire.KindPrepareBatch }); extracted != nil {
			delayed = extracted
		}
		return FrameDeliver
	}
	call := submitPuts(c.Hosts[0], "1")
	testcheck.RequireNoError(t, c.RunFor(100*time.Millisecond))
	if delayed == nil || call.IsDone() {
		t.Fatalf("delayed=%v response=%v, expected a delayed Prepare and no response", delayed, call.Response)
	}
	c.Network.DeliverFrame(delayed, 0)
	requireCommit(t, c, call)
}

func TestPausedLeaseholderServesNoStaleRead(t *testing.T) {
	c := startCluster(t)
	paused, err := c.FindLeaseholder(c.Directory.FindGroup([]byte("a")), startupTimeout)
	testcheck.RequireNoError(t, err)
	paused.Pause()
	requireCommit(t, c, submitPuts(c.listOtherHosts([]*Host{paused})[0], "2"))
	paused.Resume()
	requireValues(t, c, paused, "2")
}

func TestCrashDisconnectsCalls(t *testing.T) {
	c := startCluster(t)
	call := submitPuts(c.Hosts[0], "1")
	c.Hosts[0].ArmCrash(1, CrashProcess)
	response, err := c.AwaitResponse(call)
	if err != nil || response != nil || !call.Disconnected {
		t.Fatalf("error=%v response=%v disconnected=%t, expected only a disconnection", err, response, call.Disconnected)
	}
}

func TestConvergenceRejectsDifferentData(t *testing.T) {
	c := startCluster(t)
	session := c.Hosts[2].process.store.NewSession()
	session.Put([]byte("a"), kv.Version{Timestamp: hlc.MakeTimestamp(1, 1), Exists: true})
	session.Commit()
	session.Close()
	if err := c.WaitUntilConverged(time.Second); err == nil || !strings.Contains(err.Error(), "different data") {
		t.Fatalf("error=%v, expected different data", err)
	}
}

func TestConvergenceRejectsRemainingLock(t *testing.T) {
	c := startCluster(t)
	id, failure := c.Hosts[0].GetNode().CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: []byte("a")})
	if failure != nil {
		t.Fatal(failure)
	}
	operations := encodeOperations([]history.Operation{{Type: history.OperationPut, Key: "a"}})
	step := &parakvv1.TransactionStep{TransactionId: id, StepNumber: 1, Begin: &parakvv1.BeginTransaction{}, Operations: operations}
	c.Hosts[0].Submit(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}})
	testcheck.RequireNoError(t, c.RunFor(100*time.Millisecond))
	if err := c.WaitUntilConverged(time.Second); !errors.Is(err, ErrTimeout) {
		t.Fatalf("error=%v while a transaction holds a lock, expected ErrTimeout", err)
	}
	// The idle timeout aborts the abandoned transaction.
	testcheck.RequireNoError(t, c.WaitUntilConverged(2*parakvv1.DefaultIdleTimeout))
}
