package frontend

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// A gRPC timeout starts on arrival, so a commit without an ID could land at any time after its caller has given up. Such a caller
// has reset the stream, so the commit waits for two consecutive pings. One would not suffice: gRPC's C++ core writes an
// acknowledgement ahead of the resets that it has queued.

var confirmationFrame = []byte{0, 0, 8, http2PingType, 0, 0, 0, 0, 0, 'c', 'o', 'n', 'f', 'i', 'r', 'm', 0}

// confirmationState has at most one ping in transit, because HTTP/2 libraries close a connection with many.
type confirmationState struct {
	mutex sync.Mutex
	// pending[0] is closed by the acknowledgement of the ping in transit, and the others by those of the following pings. Each is nil without a call.
	pending         [3]chan struct{}
	isPingInTransit bool
}

// confirmCall succeeds once the client has shown that it still waits for the call of ctx, and returns the rest of its timeout.
// Meanwhile, the decoded request of requestBytes counts as an upload.
func confirmCall(ctx context.Context, requestBytes int, defaultTimeout time.Duration) (timeoutMicroseconds uint64, err error) {
	c, streamID := getConnection(ctx), ctx.Value(streamIDKey{}).(uint32)
	c.addInput(streamID, requestBytes)
	defer c.addInput(streamID, -requestBytes)
	timeout := coordinator.GetTimeout(GetTimeoutMicroseconds(ctx), defaultTimeout)
	deadline := time.Now().Add(timeout)
	select {
	case <-c.requestConfirmation():
	case <-ctx.Done():
	case <-getUpload(ctx).refusal.Done():
		return 0, errUploadRefused
	case <-time.After(timeout):
		return 0, ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"the request has no transaction_id, and its client answered no HTTP/2 ping within timeout=%v", timeout))
	}
	// gRPC's reader ends ctx at a reset, before it reads the next frame.
	if ctx.Err() != nil {
		return 0, status.FromContextError(ctx.Err()).Err()
	}
	return uint64(max(time.Until(deadline).Microseconds(), 1)), nil
}

// requestConfirmation returns a channel that is closed by the acknowledgements of two pings that are not sent yet.
func (c *grpcConnection) requestConfirmation() <-chan struct{} {
	s := &c.confirmation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isPingInTransit {
		s.pending[1] = make(chan struct{})
		c.startNextConfirmation()
		return s.pending[1]
	}
	if s.pending[2] == nil {
		s.pending[2] = make(chan struct{})
	}
	return s.pending[2]
}

func (c *grpcConnection) finishConfirmation() {
	s := &c.confirmation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending[0] != nil {
		close(s.pending[0])
	}
	s.pending = [...]chan struct{}{s.pending[1], s.pending[2], nil}
	c.startNextConfirmation()
}

// startNextConfirmation requires confirmation.mutex.
func (c *grpcConnection) startNextConfirmation() {
	s := &c.confirmation
	if s.isPingInTransit = s.pending[0] != nil || s.pending[1] != nil; s.isPingInTransit {
		go c.sendDuePing(&c.isConfirmationDue) // It blocks if the client does not read.
	}
}
