package affinity

import (
	"maps"
	"time"
)

const (
	// A core is contended if its thread waited for maxQueueTime in more sweeps, by
	// maxContendedSweepCount, than it did not.
	maxQueueTime           = sweepInterval / 5
	maxContendedSweepCount = 3
	// smallMachineQueueTime replaces maxQueueTime if at least half of the cores are dedicated. Other processes then need
	// those cores too, and a thread that stays on one waits less than a free one (journal/operations/small-machines.md).
	smallMachineQueueTime = sweepInterval * 45 / 100
	// A Partition that has released its cores tries them again after a time that doubles.
	minReleaseTime = 10 * time.Second
	maxReleaseTime = 10 * time.Minute
)

// contentionDetector notices that other processes use a dedicated core.
type contentionDetector struct {
	thread              int
	queueTime           time.Duration
	contendedSweepCount int
}

// observeQueueTime takes the total time for which thread has waited for a core, once per sweep.
func (d *contentionDetector) observeQueueTime(thread int, queueTime, limit time.Duration) (isContended bool) {
	if thread == d.thread && queueTime-d.queueTime > limit {
		d.contendedSweepCount++
	} else if thread == d.thread {
		d.contendedSweepCount = max(d.contendedSweepCount-1, 0)
	}
	d.thread, d.queueTime = thread, queueTime
	if isContended = d.contendedSweepCount >= maxContendedSweepCount; isContended {
		d.contendedSweepCount = 0
	}
	return isContended
}

func (p *Partition) detectContention() (isContended bool) {
	p.mutex.Lock()
	owners := maps.Clone(p.owners)
	p.mutex.Unlock()
	limit := maxQueueTime
	if len(p.shared) <= len(owners) {
		limit = smallMachineQueueTime
	}
	for thread, pin := range owners {
		isContended = pin.detector.observeQueueTime(thread, readQueueTime(thread), limit) || isContended
	}
	return isContended
}

// setReleased lets every thread use every core, or restores the partition.
func (p *Partition) setReleased(isReleased bool) {
	p.mutex.Lock()
	clear(p.owners)
	p.isReleased.Store(isReleased)
	p.generation.Add(1)
	p.mutex.Unlock()
	p.moveOtherThreads()
}
