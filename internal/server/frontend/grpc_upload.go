package frontend

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

// uploadRefusedError is the status of a refused call. It lacks a definite code, because the
// node cannot tell whether another request has the same transaction ID.
type uploadRefusedError struct{ failure *parakvv1.Error }

func (e uploadRefusedError) Error() string { return e.GRPCStatus().String() }

// GRPCStatus is the interface of status.FromError.
func (e uploadRefusedError) GRPCStatus() *status.Status {
	return status.Convert(buildStatus(codes.ResourceExhausted, e.failure))
}

func (l *uploadLimiter) newRefusal() *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
		"the request was not executed, because the node's unread messages exceed max_upload_bytes=%d", l.limits.getMaxUploadBytes())
}

// uploadLimiter bounds the undecoded input of unary and Transact calls by refusing single calls. The zero value is ready.
type uploadLimiter struct {
	limits bufferLimits

	mutex     sync.Mutex
	usedBytes int
	// progressTimes has each large upload, with the time at which it became large or had a message decoded.
	progressTimes map[*upload]time.Duration
}

// upload is the input of one call.
type upload struct {
	limiter *uploadLimiter
	// refusal ends when the call is refused.
	refusal context.Context
	refuse  context.CancelFunc
	// countedBytes is its part of usedBytes.
	countedBytes int
}

// uploadKey is the context key of a call's *upload.
type uploadKey struct{}

func (l *uploadLimiter) startUpload(ctx context.Context) context.Context {
	u := &upload{limiter: l}
	u.refusal, u.refuse = context.WithCancel(context.Background())
	return context.WithValue(ctx, uploadKey{}, u)
}

// getUpload returns nil for a call that cannot be refused.
func getUpload(ctx context.Context) *upload {
	u, _ := ctx.Value(uploadKey{}).(*upload)
	return u
}

// recordSize takes the undecoded bytes before and after a change. It accepts a nil upload.
func (u *upload) recordSize(previousBytes, byteCount int) {
	if u == nil || budget.IsSmall(max(previousBytes, byteCount)) {
		return
	}
	l := u.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if budget.IsSmall(byteCount) || u.refusal.Err() != nil {
		l.removeUpload(u)
		return
	}
	if l.progressTimes == nil {
		l.progressTimes = map[*upload]time.Duration{}
	}
	if u.countedBytes == 0 || byteCount < previousBytes {
		l.progressTimes[u] = poller.ReadClock()
	}
	l.usedBytes += byteCount - u.countedBytes
	for u.countedBytes = byteCount; l.usedBytes > l.limits.getMaxUploadBytes(); {
		refused := l.chooseRefusedUpload(u)
		l.removeUpload(refused)
		refused.refuse()
	}
}

// chooseRefusedUpload requires mutex. It prefers a stalled upload, which would otherwise keep all others out.
func (l *uploadLimiter) chooseRefusedUpload(growing *upload) *upload {
	now := poller.ReadClock()
	for u, progressAt := range l.progressTimes {
		if now-progressAt >= evictionTimeout {
			return u
		}
	}
	return growing
}

// removeUpload requires mutex.
func (l *uploadLimiter) removeUpload(u *upload) {
	delete(l.progressTimes, u)
	l.usedBytes -= u.countedBytes
	u.countedBytes = 0
}

// receiveUnlessRefused leaves receive running if it returns an uploadRefusedError. The handler must then return without using message.
func receiveUnlessRefused(ctx context.Context, receive func(any) error, message any) error {
	received := make(chan error, 1)
	go func() { received <- receive(message) }()
	select {
	case err := <-received:
		return err
	case <-getUpload(ctx).refusal.Done():
		return uploadRefusedError{getUpload(ctx).limiter.newRefusal()}
	}
}
