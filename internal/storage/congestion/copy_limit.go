package congestion

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// minCopyBytesPerSecond bounds how long a group lacks a replica, whatever slows the disk: 100 GB take 25 minutes.
	minCopyBytesPerSecond = 64 << 20
	// The limit doubles per copyDoublingTime, and ends at maxCopyBytesPerSecond.
	copyDoublingTime      = time.Second
	maxCopyBytesPerSecond = 4 << 30
	// copyRateTimeConstant smooths the rate, because chunks arrive in bursts.
	copyRateTimeConstant = 500 * time.Millisecond
	// minSlowCopyIntervalCount is below minSlowIntervalCount, because a copy recovers its rate sooner than merges do.
	minSlowCopyIntervalCount = 2
	// maxCopyWait is far below the timeouts of a stream.
	maxCopyWait = time.Second
	// copyBurst covers late timers, and the round trips in which no stream has a chunk.
	copyBurst = 20 * time.Millisecond
)

// copyLimit is the rate of the chunks that a node reads and writes for copies of replicas.
type copyLimit struct {
	mutex sync.Mutex
	// bytesPerSecond is zero for no limit.
	bytesPerSecond float64
	// reservedBytes are those since the last updateLimit, and recentBytesPerSecond is their moving mean.
	reservedBytes        int
	recentBytesPerSecond float64
	nextChunkAt          time.Duration
}

// ReserveCopyBytes returns how long a chunk of byteCount must wait, given the time of UpdateShare. Any goroutine may call it.
func (c *Controller) ReserveCopyBytes(now time.Duration, byteCount int) (wait time.Duration, isLimited bool) {
	l := &c.copies
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reservedBytes += byteCount
	if l.bytesPerSecond == 0 {
		return 0, false
	}
	startAt := min(max(l.nextChunkAt, now-copyBurst), now+maxCopyWait)
	l.nextChunkAt = startAt + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second))
	return max(startAt-now, 0), true
}

// updateLimit halves the rate of the copies on a congested disk, and otherwise raises their limit.
func (l *copyLimit) updateLimit(intervalSeconds float64, isCongested bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timeConstant := copyRateTimeConstant.Seconds()
	l.recentBytesPerSecond = (l.recentBytesPerSecond*timeConstant + float64(l.reservedBytes)) / (timeConstant + intervalSeconds)
	l.reservedBytes = 0
	if isCongested {
		l.bytesPerSecond = max(min(cmp.Or(l.bytesPerSecond, maxCopyBytesPerSecond), l.recentBytesPerSecond)/2, minCopyBytesPerSecond)
	} else {
		l.bytesPerSecond *= math.Exp2(intervalSeconds / copyDoublingTime.Seconds())
	}
	if l.bytesPerSecond >= maxCopyBytesPerSecond {
		l.bytesPerSecond = 0
	}
}
