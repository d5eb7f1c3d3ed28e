package localcluster

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// Throttle repeatedly pauses the nodes for stallTime and resumes them for runTime.
// It returns, with the nodes running, when ctx has ended or a signal has failed.
func Throttle(ctx context.Context, nodes []Node, stallTime, runTime time.Duration) error {
	signalAndSleep := func(signal syscall.Signal, duration time.Duration) error {
		err := signalProcesses(nodes, signal)
		_ = timers.SleepFor(ctx, duration) // The loop tests ctx.
		return err
	}
	for ctx.Err() == nil {
		if err := errors.Join(signalAndSleep(syscall.SIGSTOP, stallTime), signalAndSleep(syscall.SIGCONT, runTime)); err != nil {
			return err
		}
	}
	return nil
}
