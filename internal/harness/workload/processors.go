package workload

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// The responses to a backlog arrive in bursts, at the cluster's peak rate. With the processors for the steady
// rate, the generator would be the bottleneck, and its own queue would count as the cluster's latency.
const (
	// The requests in progress are a backlog above minBacklogCount, and above the arrivals of minBacklogTime.
	minBacklogCount = 1000
	minBacklogTime  = 100 * time.Millisecond
	// backlogMemory keeps the changes rare, because each one stops all goroutines.
	backlogMemory = 2 * time.Second
)

func (c *Config) countNeededProcessors(hasBacklog bool) int {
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
	if hasBacklog {
		return c.countBulkReaders() + costFactor*closedLoopCount
	}
	const callsPerStatement = 3
	callRate := c.Rate * math.Round(1+c.ReadsPerTransfer+callsPerStatement*c.StatementsPerTransfer)
	return c.countBulkReaders() + min(costFactor*closedLoopCount, spareCount+costFactor*int(math.Ceil(callRate/transfersPerProcessor)))
}

// limitProcessors sets GOMAXPROCS to what the load needs, until restore is called.
func (l *Load) limitProcessors() (restore func()) {
	availableCount := runtime.GOMAXPROCS(0)
	setLimit := func(hasBacklog bool) {
		runtime.GOMAXPROCS(min(availableCount, l.config.countNeededProcessors(hasBacklog)))
	}
	setLimit(false)
	backlogCount := max(minBacklogCount, int(l.config.Rate*minBacklogTime.Seconds()))
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		var backlogEnd time.Time
		for timers.SleepFor(ctx, pollInterval) == nil {
			if l.workers.countRunningJobs() > backlogCount {
				backlogEnd = time.Now().Add(backlogMemory)
			}
			setLimit(time.Now().Before(backlogEnd))
		}
	})
	return func() {
		cancel()
		group.Wait()
		runtime.GOMAXPROCS(availableCount)
	}
}
