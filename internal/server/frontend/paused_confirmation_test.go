package frontend

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// pausingContext locks its connection once a call is confirmed. That stalls the call after it has computed its timeout.
type pausingContext struct {
	context.Context
	pauseDuration time.Duration
}

func (c pausingContext) Err() error {
	connection := getConnection(c)
	connection.mutex.Lock()
	time.AfterFunc(c.pauseDuration, connection.mutex.Unlock)
	return c.Context.Err()
}

func TestPauseAfterAConfirmationDoesNotExtendTheTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	c, confirmed := &grpcConnection{}, make(chan struct{})
	close(confirmed)
	c.confirmation.isPingInTransit, c.confirmation.pending[2] = true, confirmed
	ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: connectionAddress{connection: c}})
	ctx = context.WithValue(context.WithValue(ctx, streamIDKey{}, uint32(1)), uploadKey{}, &upload{refusal: t.Context()})
	var lateStart error
	if timeoutMicroseconds, err := confirmCall(pausingContext{ctx, 2 * timeout}, 0, timeout); err == nil {
		lateStart = fmt.Errorf("the commit starts with timeout_microseconds=%d, two timeouts after its confirmation", timeoutMicroseconds)
	}
	testcheck.ExpectFailure(t, "A paused node can start a commit without an ID late", lateStart)
}
