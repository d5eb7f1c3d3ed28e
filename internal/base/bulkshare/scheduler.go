package bulkshare

import (
	"math"
	"slices"
	"time"
)

// Class selects the queue and the share of a task.
type Class uint8

const (
	// Foreground is for reads that are small, or whose transaction may hold locks. It never pauses.
	Foreground Class = iota
	// Maintenance is for deletions, and ChangeFeed for the reads of feeds. Their work grows with the rate of commits,
	// so they need a larger share to keep up. Each has its own, so that feeds that catch up do not delay expiry.
	Maintenance
	ChangeFeed
	// Background is for large reads outside transactions, and for requests that a client has marked.
	Background
	classCount
)

const (
	// A turn of one class ends after minTurnTime, or the time that the rest of its batch took, or maxTurnTaskCount tasks.
	minTurnTime      = 100 * time.Microsecond
	maxTurnTaskCount = 16
	// A task costs its duration within these bounds. A longer one was probably preempted.
	minTaskCost, maxTaskCost = 10 * time.Microsecond, 2 * time.Millisecond
	// burstCost is the work that a class may do without a pause after it was idle.
	burstCost = 250 * time.Microsecond
	// maintenanceShareFactor is the share of Maintenance and of ChangeFeed relative to that of Background.
	maintenanceShareFactor = 4
	// MaxJobCount is the number of concurrent jobs of one class. With two, one can compute while the other waits for the disk.
	MaxJobCount = 2
)

// Scheduler has the bulk tasks of one event loop. The zero value is ready.
type Scheduler struct {
	commitMeter
	queues [classCount][]func()
	// dueAt is the end of each class's pause.
	dueAt [classCount]time.Duration
	// jobCounts has the number of running jobs of each class.
	jobCounts [classCount]int
}

// AddTask queues task for a later RunTasks.
func (s *Scheduler) AddTask(class Class, task func()) {
	s.queues[class] = append(s.queues[class], task)
}

// StartJob counts work that a task of class has started off the loop. With MaxJobCount jobs, the class runs no task, so further requests wait in its queue.
func (s *Scheduler) StartJob(class Class) { s.jobCounts[class]++ }

// FinishJob ends a job, and makes done the next task of class, so that the job's result is not retained behind the queue.
func (s *Scheduler) FinishJob(class Class, done func()) {
	s.jobCounts[class]--
	s.queues[class] = slices.Insert(s.queues[class], 0, done)
}

func (s *Scheduler) hasRunnableTask(class Class) bool {
	return len(s.queues[class]) > 0 && s.jobCounts[class] < MaxJobCount
}

// CountTasks returns the length of the queue of class.
func (s *Scheduler) CountTasks(class Class) int { return len(s.queues[class]) }

// GetDueTime returns when class may work again.
func (s *Scheduler) GetDueTime(class Class) time.Duration { return s.dueAt[class] }

// GetNextRunTime returns when RunTasks has a task to run.
func (s *Scheduler) GetNextRunTime() time.Duration {
	nextAt := time.Duration(math.MaxInt64)
	for class := range classCount {
		if s.hasRunnableTask(class) {
			nextAt = min(nextAt, s.dueAt[class])
		}
	}
	return nextAt
}

// Charge extends the pause of class for work that took cost, or that it causes elsewhere.
func (s *Scheduler) Charge(class Class, now, cost time.Duration) {
	factor := time.Duration(s.GetPauseFactor(now))
	if class == Foreground {
		return
	}
	if class != Background {
		factor /= maintenanceShareFactor
	}
	s.dueAt[class] = max(s.dueAt[class], now-burstCost*factor) + cost*factor
}

// RunTasks gives each class one turn. It follows the batch of events that began at batchStart.
func (s *Scheduler) RunTasks(batchStart time.Duration, readClock func() time.Duration) {
	if s.GetNextRunTime() == math.MaxInt64 {
		return
	}
	now := max(readClock(), batchStart)
	turnTime := max(minTurnTime, now-batchStart)
	for class := range classCount {
		turnEnd := now + turnTime
		for taskCount := 0; taskCount < maxTurnTaskCount && s.hasRunnableTask(class) && now < turnEnd && s.dueAt[class] <= now; taskCount++ {
			startedAt, task := now, s.queues[class][0]
			s.queues[class][0], s.queues[class] = nil, s.queues[class][1:]
			task()
			now = max(readClock(), batchStart)
			s.Charge(class, batchStart, min(max(now-startedAt, minTaskCost), maxTaskCost))
		}
	}
}
