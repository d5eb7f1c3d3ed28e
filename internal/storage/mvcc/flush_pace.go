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
	queuedFlushFactor = 2
	// flushHistoryLength is the number of intervals from which the frequency of flushes is taken.
	flushHistoryLength = 4
	// Flushes have stopped once none has started for stoppedFlushFactor times the longest of those
	// intervals, or for maxFlushInterval.
	stoppedFlushFactor = 2
	maxFlushInterval   = time.Minute
)

// flushPace follows the demand, so that flushes run most of the time and slowly. At a
// fixed rate they take a whole core in some seconds and none in others.
type flushPace struct {
	// flushCount counts the running flush and those that wait for it.
	flushCount atomic.Int64
	// suspensionCount counts the calls of SuspendFlushPacing that are in effect.
	suspensionCount atomic.Int64
	// history is when the latest flushes started, the newest last.
	history atomic.Pointer[[flushHistoryLength + 1]time.Time]

	// Store.flushMutex guards the fields below.
	bytesPerSecond float64
	pacer          bytePacer
}

func newFlushPace() *flushPace {
	pace, history := &flushPace{}, [flushHistoryLength + 1]time.Time{}
	for index := range history {
		history[index] = time.Now()
	}
	pace.history.Store(&history)
	return pace
}

// startFlush precedes the flush of a buffer that got usedBytes within fillDuration.
func (p *flushPace) startFlush(usedBytes uint64, fillDuration time.Duration) {
	fillDuration = min(max(fillDuration, time.Millisecond), maxFillDuration)
	p.bytesPerSecond = max(flushSpeedFactor*float64(usedBytes)/fillDuration.Seconds(), minFlushBytesPerSecond)
	history := *p.history.Load()
	history[copy(history[:], history[1:])] = time.Now()
	p.history.Store(&history)
}

// getFlushesPerSecond decays once the flushes stop.
func (p *flushPace) getFlushesPerSecond() float64 {
	history := p.history.Load()
	return flushHistoryLength / max(history[flushHistoryLength].Sub(history[0]), time.Since(history[1]), time.Millisecond).Seconds()
}

// haveFlushesStopped reports that no further flush is expected soon.
func (p *flushPace) haveFlushesStopped() bool {
	history, longestInterval := p.history.Load(), time.Duration(0)
	for index := range flushHistoryLength {
		longestInterval = max(longestInterval, history[index+1].Sub(history[index]))
	}
	return time.Since(history[flushHistoryLength]) >= min(stoppedFlushFactor*longestInterval, maxFlushInterval)
}

// SuspendFlushPacing lets flushes, also a running one, write at full speed until resume is called.
func (s *Store) SuspendFlushPacing() (resume func()) {
	s.pace.suspensionCount.Add(1)
	return func() { s.pace.suspensionCount.Add(-1) }
}

// IsFlushPacingSuspended reports that somebody waits for a flush, which bulk writes would delay.
func (s *Store) IsFlushPacingSuspended() bool { return s.pace.suspensionCount.Load() > 0 }

func (s *Store) waitForFlushWrite(byteCount int) {
	bytesPerSecond := s.pace.bytesPerSecond
	if s.pace.flushCount.Load() > 1 {
		bytesPerSecond *= queuedFlushFactor
	}
	isBehind := s.IsFlushPacingSuspended() || s.buffers.Load().Active.GetUsedBytes() > s.options.MemtableBytes*2/3
	if wait := s.pace.pacer.reserveBytes(byteCount, bytesPerSecond); !isBehind && !s.isSpaceUrgent.Load() && !s.background.isStopped() {
		time.Sleep(wait)
	}
}
