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

// confirmCall succeeds once the client has shown that it still waits for the call of ctx, and returns an ID for its transaction.
// Meanwhile, the decoded request of requestBytes counts as an upload.
func (b *Backend) confirmCall(ctx context.Context, recordKey []byte, requestBytes int, defaultTimeout time.Duration) (transactionID []byte, err error) {
	c, streamID := getConnection(ctx), ctx.Value(streamIDKey{}).(uint32)
	c.addInput(streamID, requestBytes)
	defer c.addInput(streamID, -requestBytes)
	timeout := coordinator.GetTimeout(GetTimeoutMicroseconds(ctx), defaultTimeout)
	// The deadline in the ID is fixed before the pings, so it is at most timeout after the end of the call, whenever this process pauses.
	transactionID, failure := b.node.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: recordKey, TimeoutMicroseconds: uint64(timeout.Microseconds())})
	if failure != nil {
		return nil, ConvertError(failure)
	}
	select {
	case <-c.requestConfirmation():
	case <-ctx.Done():
	case <-getUpload(ctx).refusal.Done():
		return nil, errUploadRefused
	case <-time.After(timeout):
		return nil, ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"the request has no transaction_id, and its client answered no HTTP/2 ping within timeout=%v", timeout))
	}
	// gRPC's reader ends ctx at a reset, before it reads the next frame.
	if ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return transactionID, nil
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
