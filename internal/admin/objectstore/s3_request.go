package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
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
	maxIdleConnectionCount      = 256
)

var errResponseInterrupted = errors.New("the response was interrupted")

// sendRequest repeats send after transient errors, until retryTimeout has passed. The library's
// retries are off: they count attempts instead of time, and do not cover the body of a response.
func (b *bucket) sendRequest(ctx context.Context, operation string, send func() error) error {
	startedAt := time.Now()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := send()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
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
	return errors.Is(err, errResponseInterrupted) || errors.Is(err, io.ErrUnexpectedEOF) || getStatusCode(err) == http.StatusOK ||
		// S3 gives this code to one of two concurrent conditional writes, whose result is not known yet.
		getErrorCode(err) == "ConditionalRequestConflict" ||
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
	if errors.Is(err, ErrConflict) {
		return err
	}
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

// newHTTPClient follows no redirect, so rows and credentials go only to the configured endpoint.
func newHTTPClient(idleTimeout time.Duration) *http.Client {
	dialer := &net.Dialer{Timeout: idleTimeout}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: maxIdleConnectionCount,
			IdleConnTimeout:     idleTimeout / 2,
			// A refusal then arrives before a large body is sent, and is not lost in a connection reset.
			ExpectContinueTimeout: time.Second,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return &idleTimeoutConnection{connection, idleTimeout}, nil
			},
		},
	}
}

// idleTimeoutConnection fails once no byte has moved in either direction for timeout. A limit
// on the whole request would fail a large object on a slow link.
type idleTimeoutConnection struct {
	net.Conn
	timeout time.Duration
}

func (c *idleTimeoutConnection) extendDeadline() {
	// This fails only on a closed connection, which the read or write then reports.
	_ = c.SetDeadline(time.Now().Add(c.timeout))
}

func (c *idleTimeoutConnection) Read(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Read(buffer)
}

func (c *idleTimeoutConnection) Write(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Write(buffer)
}
