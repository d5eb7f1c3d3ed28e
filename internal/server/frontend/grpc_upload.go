package frontend

import (
	"context"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
)

// A client interleaves the messages of its calls, so none of a burst may be complete before nearly all have arrived.
// Above refuseUploadBytes, single calls are refused, which keeps the connection below maxBufferedBytes.
const refuseUploadBytes = 256 << 20

// errUploadRefused lacks a definite code, because the node cannot tell whether another request has the same transaction ID.
var errUploadRefused = buildStatus(codes.ResourceExhausted, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
	"the request was not executed, because the node's buffered messages exceed max_upload_bytes=%d", refuseUploadBytes))

// limitUpload requires mutex, and follows each change of the stream's undecodedBytes by byteCount.
func (c *grpcConnection) limitUpload(stream *streamInput, byteCount int) {
	switch {
	case stream.isRefused:
		c.refusedBytes += byteCount
	case byteCount > 0 && stream.refuse != nil && !budget.IsSmall(stream.undecodedBytes) && c.account.budget.usedBytes.Load()-int64(c.refusedBytes) > refuseUploadBytes:
		stream.isRefused = true
		c.refusedBytes += stream.undecodedBytes
		stream.refuse()
	}
}

// refusalKey is the context key of a channel that is closed once the call's upload is refused.
type refusalKey struct{}

// receiveUnlessRefused leaves receive running if it returns errUploadRefused. The handler must then return without using message.
func receiveUnlessRefused(ctx context.Context, receive func(any) error, message any) error {
	received := make(chan error, 1)
	go func() { received <- receive(message) }()
	select {
	case err := <-received:
		return err
	case <-ctx.Value(refusalKey{}).(chan struct{}):
		return errUploadRefused
	}
}

// allowRefusal must follow trackCall on gRPC's reader, for a call whose handler uses receiveUnlessRefused.
func (c *grpcConnection) allowRefusal(ctx context.Context) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	refused := make(chan struct{})
	c.streams[c.openedStreamID].refuse = func() { close(refused) }
	return context.WithValue(ctx, refusalKey{}, refused)
}
