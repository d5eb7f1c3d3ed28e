package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// idleTimeoutsPerRetryTimeout leaves time for further attempts after a silent connection.
	idleTimeoutsPerRetryTimeout = 3
	// maxLongFailureCount bounds the repetitions of attempts that each outlast the retry timeout.
	maxLongFailureCount = 2
	// A request of up to maxSmallRequestBytes is hedged after smallHedgeDelay, and a larger one after the idle timeout.
	maxSmallRequestBytes = 256 << 10
	smallHedgeDelay      = 2 * time.Second
)

var (
	errResponseInterrupted = errors.New("the response was interrupted")
	errTransferTooSlow     = fmt.Errorf("the transfer was slower than min_bytes_per_second=%d", minBytesPerSecond)
)

// sendRequest runs repeatRequest for a request that moves up to transferBytes. A slow connection and a slow link look
// alike, so it cancels no slow request, but starts a hedge on another connection, and takes the first result.
// send may run twice at once, but not after sendRequest has returned.
func sendRequest[Result any](ctx context.Context, b *bucket, operation string, transferBytes int, send func(context.Context) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstResult sync.Once
	runAttempts := func() {
		var ownResult Result
		ownErr := b.repeatRequest(ctx, operation, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, b.retryTimeout+computeMaxTransferTime(int64(transferBytes)))
			defer cancel()
			ownResult, err = send(ctx)
			if err != nil && ctx.Err() != nil {
				return errTransferTooSlow
			}
			return err
		})
		firstResult.Do(func() { result, err = ownResult, ownErr })
		cancel()
	}
	var hedge sync.WaitGroup
	hedge.Go(func() { b.runHedge(ctx, transferBytes, runAttempts) })
	runAttempts()
	hedge.Wait()
	return result, err
}

func (b *bucket) runHedge(ctx context.Context, transferBytes int, runAttempts func()) {
	delay := b.retryTimeout / idleTimeoutsPerRetryTimeout
	if transferBytes <= maxSmallRequestBytes {
		if timers.SleepFor(ctx, min(delay, smallHedgeDelay)) == nil {
			runAttempts()
		}
		return
	}
	if timers.SleepFor(ctx, delay) != nil {
		return
	}
	select {
	case b.largeHedges <- struct{}{}:
		runAttempts()
		<-b.largeHedges
	case <-ctx.Done():
	}
}

// repeatRequest repeats send after transient errors, until retryTimeout has passed since the first attempt. The
// library's retries are off: they count attempts instead of time, and do not cover the body of a response.
func (b *bucket) repeatRequest(ctx context.Context, operation string, send func() error) error {
	startedAt, longFailureCount := time.Now(), 0
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		sentAt := time.Now()
		err := send()
		// An attempt that outlasts the timeout has moved bytes, so the store was not failing meanwhile.
		if time.Since(sentAt) >= b.retryTimeout && !errors.Is(err, errTransferTooSlow) && longFailureCount < maxLongFailureCount {
			startedAt = time.Now()
			longFailureCount++
		}
		mayBeRotated := b.credentialsFile != nil && getErrorCode(err) == "ExpiredToken"
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case mayBeRotated && time.Since(startedAt) < b.retryTimeout:
			b.credentialsFile.Invalidate()
		case !isTransient(err):
			return fmt.Errorf("%s at s3_endpoint=%s: %w", operation, b.endpoint, describeError(err))
		case time.Since(startedAt) >= b.retryTimeout:
			return fmt.Errorf("%s at s3_endpoint=%s: the store was unreachable, overloaded or full for timeout=%v: %w", operation, b.endpoint, b.retryTimeout, describeError(err))
		}
		if timers.SleepFor(ctx, delay/2+rand.N(delay/2)) != nil {
			return context.Cause(ctx)
		}
	}
}

func isTransient(err error) bool {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return false
	}
	// The library itself reads the body of a listing or an error, which may break too.
	statusCode := getStatusCode(err)
	return errors.Is(err, errResponseInterrupted) || errors.Is(err, errTransferTooSlow) || errors.Is(err, io.ErrUnexpectedEOF) || statusCode == http.StatusOK ||
		// Proxies have server errors of their own, such as 524.
		(statusCode/100 == 5 && statusCode != http.StatusNotImplemented && statusCode != http.StatusInsufficientStorage) ||
		// S3 gives these codes to one of two concurrent writes, whose result is not known yet.
		getErrorCode(err) == "ConditionalRequestConflict" || getErrorCode(err) == "OperationAborted" ||
		retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool()
}

func getErrorCode(err error) string {
	if failure, isFailure := errors.AsType[smithy.APIError](err); isFailure {
		return failure.ErrorCode()
	}
	return ""
}

func getStatusCode(err error) int {
	if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return failure.HTTPStatusCode()
	}
	return 0
}

// describeError removes the library's wrappers, and names the likely cause. It wraps
// no other error, because the EOF of a connection would mean a truncated object to the caller.
func describeError(err error) error {
	if failure, isUnsent := errors.AsType[*smithyhttp.RequestSendError](err); isUnsent {
		return errors.New(failure.Err.Error())
	}
	failure, isFailure := errors.AsType[smithy.APIError](err)
	if !isFailure {
		return errors.New(err.Error())
	}
	statusCode := getStatusCode(err)
	response := fmt.Sprintf("http_status=%d code=%s message=%.300q", statusCode, failure.ErrorCode(), failure.ErrorMessage())
	switch {
	case failure.ErrorCode() == "NoSuchKey":
		return fs.ErrNotExist
	case failure.ErrorCode() == "NoSuchBucket":
		return errors.New("the bucket does not exist: " + response)
	case statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden:
		return errors.New("the store denied access; check the credentials, their permissions and the bucket's quota: " + response)
	case statusCode == http.StatusInsufficientStorage:
		return errors.New("the store is full: " + response)
	case statusCode/100 == 3:
		return errors.New("the store redirects, which is not followed; pass the endpoint and region of the bucket: " + response)
	default:
		return errors.New(response)
	}
}
