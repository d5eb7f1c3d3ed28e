package workload

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// pollInterval bounds how late the load notices its end.
const pollInterval = 50 * time.Millisecond

// Load is the running load. Its exported methods are safe for concurrent use.
type Load struct {
	*run
	// origin is the end of the warm-up. All times of the load are offsets from it.
	origin time.Time
	// endOffset is the time.Duration from which no request starts.
	endOffset atomic.Int64
	workers   *workerPool[request]
	recorder  *recorder
	deadlines *deadlineCache
	// arrivals is nil for a closed loop.
	arrivals *arrivalSchedule
}

// loadUsage is what the measured interval, without the requests still in flight
// at its end, took and achieved.
type loadUsage struct {
	duration          time.Duration
	acknowledgedCount int
	generatorCPUTime  time.Duration
	nodes             *usageMeter
}

func (l *Load) isOver(offset time.Duration) bool { return int64(offset) >= l.endOffset.Load() }

// GetElapsedTime returns the time since the end of the warm-up.
func (l *Load) GetElapsedTime() time.Duration { return time.Since(l.origin) }

// WaitForCommits returns once count more transfers have been acknowledged.
func (l *Load) WaitForCommits(ctx context.Context, count int) error {
	return l.waitForResponses(ctx, count, outcomeCommitted)
}

// WaitForFailures returns once count more transfers have failed or are ambiguous.
func (l *Load) WaitForFailures(ctx context.Context, count int) error {
	return l.waitForResponses(ctx, count, outcomeFailed, outcomeAmbiguous)
}

func (l *Load) waitForResponses(ctx context.Context, expectedCount int, outcomes ...outcome) error {
	initialCount := l.recorder.countResponses(outcomes...)
	for {
		count := l.recorder.countResponses(outcomes...) - initialCount
		if count >= expectedCount {
			return nil
		}
		if err := timers.SleepFor(ctx, pollInterval); err != nil {
			return fmt.Errorf("%d transfers ended as %q, expected %d: %w", count, outcomes, expectedCount, err)
		}
	}
}

// countBulkReaders counts the kinds of readers that a ledger would run in other processes than its transfers.
func (c *Config) countBulkReaders() (count int) {
	for _, isEnabled := range []bool{c.Audit, c.Feed, c.ScanCount > 0} {
		if isEnabled {
			count++
		}
	}
	return count
}

func (c *Config) countNeededProcessors() int {
	const closedLoopCount, spareCount, transfersPerProcessor = 8, 2, 20_000
	// A unary call costs this many times as much as a call of the Go client.
	const unaryCostFactor = 3
	costFactor := 1
	if c.API == APIGRPC {
		costFactor = unaryCostFactor
	}
	if c.Rate == 0 {
		return costFactor * closedLoopCount
	}
	const callsPerStatement = 3
	callRate := c.Rate * math.Round(1+c.ReadsPerTransfer+callsPerStatement*c.StatementsPerTransfer)
	return c.countBulkReaders() + min(costFactor*closedLoopCount, spareCount+costFactor*int(math.Ceil(callRate/transfersPerProcessor)))
}

// runLoad runs the warm-up and the measured interval, and returns when every
// request has its response.
func (r *run) runLoad(ctx context.Context, recorder *recorder) (loadUsage, error) {
	l := &Load{run: r, recorder: recorder}
	if r.config.LimitProcessors {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), r.config.countNeededProcessors())))
	}
	l.workers, l.deadlines = l.newWorkers(), newDeadlineCache(r.config.Timeout)
	l.origin = time.Now().Add(r.config.Warmup)
	l.endOffset.Store(int64(r.config.Duration))
	if r.config.DuringLoad != nil {
		l.endOffset.Store(math.MaxInt64)
	}
	group, ctx := errgroup.WithContext(ctx)
	if r.config.Rate > 0 {
		l.arrivals = newArrivalSchedule(r.config.Rate, r.config.Seed, l.origin, l.isOver)
		l.arrivals.hasBacklog = l.workers.hasBacklog.Load
		group.Go(func() error {
			return l.arrivals.dispatchArrivals(ctx, func(intendedStart time.Duration) {
				l.startRequest(l.prepareTransfer(intendedStart))
			})
		})
	}
	for range r.config.ClientCount {
		group.Go(func() error { return l.runClosedLoopClient(ctx) })
	}
	if r.config.DuringLoad != nil {
		group.Go(func() error { return l.runDuringLoad(ctx) })
	}
	var usage loadUsage
	group.Go(func() (err error) {
		usage, err = l.measureUsage(ctx)
		return err
	})
	err := group.Wait()
	l.workers.drainJobs()
	return usage, err
}

func (l *Load) runClosedLoopClient(ctx context.Context) error {
	hasQueries := true
	for now := l.GetElapsedTime(); !l.isOver(now) && ctx.Err() == nil; now = l.GetElapsedTime() {
		isFailed := l.runRequest(l.prepareTransferWithQueries(now, hasQueries))
		if hasQueries = !isFailed; isFailed {
			// Reads are outside the closed loop, so quick rejections would multiply them.
			time.Sleep(retryBackoff)
		}
	}
	return context.Cause(ctx)
}

func (l *Load) runDuringLoad(ctx context.Context) error {
	if err := timers.SleepUntil(ctx, l.origin); err != nil {
		return err
	}
	if err := l.config.DuringLoad(ctx, l); err != nil {
		return err
	}
	l.endOffset.Store(int64(max(l.config.Duration, l.GetElapsedTime())))
	return nil
}

// measureUsage runs from the end of the warm-up to the end of the load.
func (l *Load) measureUsage(ctx context.Context) (loadUsage, error) {
	l.config.reportProgress("warming up", 0, 0)
	if err := timers.SleepUntil(ctx, l.origin); err != nil {
		return loadUsage{}, err
	}
	usage := loadUsage{nodes: newUsageMeter(l.admin, l.measuredAddresses)}
	defer usage.nodes.startSampling(ctx)()
	initialCPUTime := ReadOwnCPUTime()
	for now := l.GetElapsedTime(); !l.isOver(now); now = l.GetElapsedTime() {
		l.config.reportProgress("running transfers", int(min(now, l.config.Duration).Milliseconds()), int(l.config.Duration.Milliseconds()))
		if err := timers.SleepUntil(ctx, l.origin.Add(min(now+pollInterval, time.Duration(l.endOffset.Load())))); err != nil {
			return loadUsage{}, err
		}
	}
	usage.acknowledgedCount, usage.duration = l.recorder.countResponses(outcomeCommitted), l.GetElapsedTime()
	usage.generatorCPUTime = ReadOwnCPUTime() - initialCPUTime
	return usage, nil
}
