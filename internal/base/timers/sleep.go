package timers

import (
	"context"
	"time"
)

// SleepFor returns nil after duration, or the cause of ctx if that ends first.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// SleepUntil is SleepFor with the duration from now to wakeTime.
func SleepUntil(ctx context.Context, wakeTime time.Time) error {
	return SleepFor(ctx, time.Until(wakeTime))
}
