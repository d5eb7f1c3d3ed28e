package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRejectionDuringAnOutageReportsUnavailability(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{MaxConcurrentCalls: 1})
	cluster.setHandler(responseUnavailable)
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		_, _ = db.Get(ctx, keyA)
	}()
	waitUntil(t, "the first call retries", func() bool { return len(cluster.listRequests(isAnyRequest)) > 1 })
	if _, err := db.Put(t.Context(), keyA, nil); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) || len(cluster.listRequests(isBatch)) > 0 {
		t.Fatalf("error=%v, expected only ErrUnavailable, without a request", err)
	}
	cancel()
	<-finished
	requireEqual(t, "retrying_call_count", db.outage.retryingCallCount.Load(), 0)
}

func TestTimeoutOfTheLastAttemptNamesAnEarlierFailure(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		db := &DB{config: Config{MaxConcurrentCalls: 1}}
		state := &attemptState{deadline: time.Now().Add(time.Minute)}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		err := db.runAttempts(ctx, state, func() error {
			if state.attemptCount == 1 {
				return fmt.Errorf("%w: group 3 has no majority", ErrUnavailable)
			}
			<-ctx.Done()
			return fmt.Errorf("%w: no response: %w", ErrUnavailable, ctx.Err())
		})
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "group 3 has no majority") {
			t.Fatalf("error=%v, expected a timeout that names the first failure", err)
		}
	})
}

func TestRejectionDuringAnOutageHasNoErrorOfAnotherCall(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{MaxConcurrentCalls: 1})
	cluster.setHandler(responseUnavailable)
	errPayment, isRetrying := errors.New("payment of another customer"), make(chan struct{})
	go func() {
		attemptCount := 0
		_, _ = db.RunTransaction(t.Context(), func(txn *Transaction) error {
			if attemptCount++; attemptCount == 2 {
				close(isRetrying)
				<-t.Context().Done()
			}
			return errors.Join(errPayment, context.Canceled, dropValue(txn.Get(t.Context(), keyA)))
		})
	}()
	<-isRetrying
	_, err := db.Put(t.Context(), keyA, nil)
	requireErrorIs(t, err, ErrUnavailable)
	if text := err.Error(); errors.Is(err, errPayment) || errors.Is(err, context.Canceled) || strings.Contains(text, "customer") || !strings.Contains(text, "scripted") {
		t.Fatalf("error=%v, expected only the node's failure", err)
	}
}
