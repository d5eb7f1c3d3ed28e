//go:build !linux

package workload

import "time"

// sleeper uses the runtime's timers, which kqueue serves without rounding to
// milliseconds.
type sleeper struct{}

func newSleeper() (*sleeper, error) { return &sleeper{}, nil }

func (*sleeper) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*sleeper) close() {}
