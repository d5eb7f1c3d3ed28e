package frontend

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// pausingContext stalls a confirmed call, which has found its context open, until resumed is closed.
type pausingContext struct {
	context.Context
	resumed <-chan struct{}
}

func (c pausingContext) Err() error {
	err := c.Context.Err()
	<-c.resumed
	return err
}

// singleStepStream is a Transact stream whose first step is its last.
type singleStepStream struct {
	parakvv1.KeyValue_TransactServer
	ctx  context.Context
	step *parakvv1.TransactionStep
}

func (s singleStepStream) Context() context.Context                   { return s.ctx }
func (singleStepStream) Send(*parakvv1.TransactionStepResponse) error { return nil }

func (s singleStepStream) RecvMsg(message any) error {
	proto.Merge(message.(*limitedMessage).message.(proto.Message), s.step)
	return nil
}

type commitHandler func(ctx context.Context, service *keyValueService, operations ...*parakvv1.Operation) error

// runPausedCommit advances the clocks of a simulated cluster by pauseDuration after the confirmation of commit.
func runPausedCommit(t *testing.T, commit commitHandler, timeout, pauseDuration time.Duration) (code codes.Code, isCommitted bool) {
	cluster, err := simulation.NewCluster(simulation.Config{Seed: 1, GroupCount: 1})
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	testcheck.RequireNoError(t, cluster.WaitUntilConverged(time.Minute))
	backend := NewBackend(t.Context(), cluster.Hosts[0].GetNode(), nil)
	service := &keyValueService{frontend: &Frontend{GetBackend: func() (*Backend, error) { return backend, nil }}}

	c, confirmed := &grpcConnection{account: service.frontend.buffers.openAccount(nil)}, make(chan struct{})
	close(confirmed)
	c.confirmation.isPingInTransit, c.confirmation.pending[2] = true, confirmed
	ctx, cancel := context.WithTimeout(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: connectionAddress{connection: c}}), timeout)
	defer cancel()
	ctx = service.frontend.uploads.startUpload(context.WithValue(ctx, streamIDKey{}, uint32(1)))

	key, resumed, result := []byte("a"), make(chan struct{}), make(chan error, 1)
	go func() {
		result <- commit(pausingContext{ctx, resumed}, service, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: key})
	}()
	synctest.Wait()
	testcheck.RequireNoError(t, cluster.RunFor(pauseDuration))
	close(resumed)
	synctest.Wait()
	// The simulation is not thread-safe. Transact needs watchMutex before it submits its deferred rollback.
	c.watchMutex.Lock()
	err = cluster.RunFor(timeout)
	c.watchMutex.Unlock()
	testcheck.RequireNoError(t, err)
	code = status.Code(<-result)
	time.Sleep(heartbeatCheckInterval) // The silence checks of Transact end.

	response, err := cluster.AwaitResponse(cluster.Hosts[1].Submit(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{key}}}}))
	testcheck.RequireNoError(t, err)
	return code, response.GetGet().GetRows()[0].Exists
}

func TestPauseAfterAConfirmationDoesNotExtendTheTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	for name, commit := range map[string]commitHandler{
		"CommitBatch": func(ctx context.Context, service *keyValueService, operations ...*parakvv1.Operation) error {
			_, err := service.CommitBatch(ctx, &parakvv1.CommitBatchRequest{Operations: operations})
			return err
		},
		"Transact": func(ctx context.Context, service *keyValueService, operations ...*parakvv1.Operation) error {
			step := &parakvv1.TransactionStep{StepNumber: 1, Operations: operations, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}}
			return service.Transact(singleStepStream{ctx: ctx, step: step})
		},
	} {
		for pauseDuration, expectedCode := range map[time.Duration]codes.Code{timeout / 2: codes.OK, timeout: codes.Aborted, 2 * timeout: codes.Aborted, 2 * time.Minute: codes.Aborted} {
			t.Run(fmt.Sprint(name, "/", pauseDuration), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					if code, isCommitted := runPausedCommit(t, commit, timeout, pauseDuration); code != expectedCode || isCommitted != (code == codes.OK) {
						t.Errorf("code=%v is_committed=%v, expected code=%v", code, isCommitted, expectedCode)
					}
				})
			})
		}
	}
}
