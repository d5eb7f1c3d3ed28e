package workload

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineSlotCount divides the timeout to give the resolution of deadlines.
const deadlineSlotCount = 1024

// deadlineCache lets requests with nearly equal deadlines share a context, and so its
// timer. It is safe for concurrent use.
type deadlineCache struct {
	// origin is not after any deadline.
	origin     time.Time
	resolution time.Duration
	slots      [deadlineSlotCount]atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx context.Context
	// index counts resolutions from the origin.
	index int64
}

func newDeadlineCache(timeout time.Duration) *deadlineCache {
	return &deadlineCache{origin: time.Now(), resolution: timeout / deadlineSlotCount}
}

// getOrCreateContext returns a context whose deadline is rounded down to the resolution.
func (c *deadlineCache) getOrCreateContext(deadline time.Time) context.Context {
	index := int64(deadline.Sub(c.origin) / c.resolution)
	slot := &c.slots[index%deadlineSlotCount]
	if shared := slot.Load(); shared != nil && shared.index == index {
		return shared.ctx
	}
	// The context has no parent, because closing the clients cancels the requests.
	ctx, cancel := context.WithDeadline(context.Background(), c.origin.Add(time.Duration(index)*c.resolution))
	context.AfterFunc(ctx, cancel)
	slot.Store(&sharedDeadline{ctx, index})
	return ctx
}
