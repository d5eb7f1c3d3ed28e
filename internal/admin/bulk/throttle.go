package bulk

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	initialWindow = 4
	maxWindow     = 256
	// rateBurstBytes is above the size of any batch or page.
	rateBurstBytes = 4 << 20
)

// throttle limits the requests in flight to a window that follows their latency,
// so that a job takes the cluster's spare capacity and yields to other load.
type throttle struct {
	// byteRate is nil without a limit.
	byteRate         *rate.Limiter
	targetQueueDelay time.Duration

	mutex         sync.Mutex
	slotFreed     sync.Cond
	window        float64
	inFlightCount int
	minLatency    time.Duration
}

func newThrottle(maxBytesPerSecond int, targetQueueDelay time.Duration) *throttle {
	t := &throttle{targetQueueDelay: targetQueueDelay, window: initialWindow, minLatency: math.MaxInt64}
	t.slotFreed.L = &t.mutex
	if maxBytesPerSecond > 0 {
		t.byteRate = rate.NewLimiter(rate.Limit(maxBytesPerSecond), rateBurstBytes)
		t.byteRate.AllowN(time.Now(), rateBurstBytes)
	}
	return t
}

// waitForBytes charges byteCount to the rate limit.
func (t *throttle) waitForBytes(ctx context.Context, byteCount int64) error {
	if t.byteRate == nil {
		return nil
	}
	return t.byteRate.WaitN(ctx, int(byteCount))
}

// acquireSlot takes no context, because the holders of the slots end with theirs.
func (t *throttle) acquireSlot() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.inFlightCount >= int(t.window) {
		t.slotFreed.Wait()
	}
	t.inFlightCount++
}

// releaseSlot moves the window by up to a quarter per round trip, toward the size
// at which latency exceeds its minimum by targetQueueDelay.
func (t *throttle) releaseSlot(latency time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case errors.Is(err, client.ErrOverloaded):
		t.window /= 2
	case err == nil:
		t.minLatency = min(t.minLatency, latency)
		// A window that is not in use must not grow.
		if step := max(1-float64(latency-t.minLatency)/float64(t.targetQueueDelay), -1) / 4; step < 0 || 2*t.inFlightCount > int(t.window) {
			t.window += step
		}
	}
	t.window = min(max(t.window, 1), maxWindow)
	t.inFlightCount--
	for range min(int(t.window)-t.inFlightCount, 2) {
		t.slotFreed.Signal()
	}
}

// sendRequest runs one call of the client within the window. The client repeats
// it after conflicts and failovers. sendRequest repeats it while the cluster is
// overloaded, and briefly if history has expired: a node that was down may not
// know of the job's hold yet.
func (c *Cluster) sendRequest(ctx context.Context, call func() error) error {
	for firstAttemptAt := time.Now(); ; {
		c.throttle.acquireSlot()
		startedAt := time.Now()
		err := call()
		c.throttle.releaseSlot(time.Since(startedAt), err)
		elapsed := time.Since(firstAttemptAt)
		isRepeated := (errors.Is(err, client.ErrOverloaded) && elapsed < c.Client.RequestTimeout) || (errors.Is(err, client.ErrHistoryExpired) && elapsed < nodeTimeout)
		if !isRepeated || timers.SleepFor(ctx, retryInterval) != nil {
			return err
		}
	}
}
