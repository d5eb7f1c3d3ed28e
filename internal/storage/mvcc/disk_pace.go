package mvcc

import (
	"sync/atomic"
	"time"
)

const (
	// A flush takes at most 1/flushSpeedFactor of the time in which its buffer was filled.
	flushSpeedFactor       = 1.5
	minFlushBytesPerSecond = 32 << 20
	// maxFillDuration keeps an idle period from slowing the flush of a large buffer.
	maxFillDuration = 6 * time.Second
	// queuedFlushFactor accelerates a flush for which another one waits.
	queuedFlushFactor           = 2
	minCompactionBytesPerSecond = 16 << 20
	maxCompactionBytesPerSecond = 512 << 20
)

// diskPace holds the rates at which tables are written. They follow the
// demand, so that flushes and compactions run most of the time and slowly. At a fixed rate
// they take a whole core in some seconds and none in others.
type diskPace struct {
	flushBytesPerSecond atomic.Int64
	// flushCount counts the running flush and those that wait for it.
	flushCount               atomic.Int64
	compactionBytesPerSecond atomic.Int64
}

func newDiskPace() *diskPace {
	pace := &diskPace{}
	pace.flushBytesPerSecond.Store(minFlushBytesPerSecond)
	pace.compactionBytesPerSecond.Store(2 * minCompactionBytesPerSecond)
	return pace
}

func (p *diskPace) getBytesPerSecond(isFlush bool) int64 {
	switch {
	case !isFlush:
		return p.compactionBytesPerSecond.Load()
	case p.flushCount.Load() > 1:
		return queuedFlushFactor * p.flushBytesPerSecond.Load()
	}
	return p.flushBytesPerSecond.Load()
}

// adjustFlushRate precedes the flush of a buffer that got usedBytes within fillDuration.
func (p *diskPace) adjustFlushRate(usedBytes uint64, fillDuration time.Duration) {
	fillDuration = min(max(fillDuration, time.Millisecond), maxFillDuration)
	p.flushBytesPerSecond.Store(max(int64(flushSpeedFactor*float64(usedBytes)/fillDuration.Seconds()), minFlushBytesPerSecond))
}

// adjustCompactionRate follows each flush.
func (p *diskPace) adjustCompactionRate(sublevelCount int, isCompacting bool) {
	percent := int64(100)
	switch {
	case sublevelCount > levelZeroDepth*3/2:
		percent = 130
	case sublevelCount > levelZeroDepth*5/4:
		percent = 110
	case !isCompacting:
		percent = 95
	}
	rate := p.compactionBytesPerSecond.Load() * percent / 100
	p.compactionBytesPerSecond.Store(min(max(rate, minCompactionBytesPerSecond), maxCompactionBytesPerSecond))
}
