package mvcc

import "sync/atomic"

const (
	minFlushBytesPerSecond      = 64 << 20
	minCompactionBytesPerSecond = 16 << 20
	maxCompactionBytesPerSecond = 512 << 20
)

// diskPace holds the rates at which tables are written. That of compactions
// follows the demand, so that they run most of the time and slowly. At a fixed rate
// they take a whole core in some seconds and none in others.
type diskPace struct {
	flushBytesPerSecond      int64
	compactionBytesPerSecond atomic.Int64
}

func newDiskPace(bufferBytes uint64) *diskPace {
	// A flush takes at most 2 s.
	pace := &diskPace{flushBytesPerSecond: max(minFlushBytesPerSecond, int64(bufferBytes/2))}
	pace.compactionBytesPerSecond.Store(2 * minCompactionBytesPerSecond)
	return pace
}

func (p *diskPace) getBytesPerSecond(isFlush bool) int64 {
	if isFlush {
		return p.flushBytesPerSecond
	}
	return p.compactionBytesPerSecond.Load()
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
