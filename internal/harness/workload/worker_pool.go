package workload

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklogCount bounds the memory of waiting jobs.
	maxBacklogCount = 4 << 20
	// Each rejection lowers the limit of running jobs by 1, and jobsPerRejection finished jobs raise it
	// by 1. Under overload the limit settles where that share is rejected, and the other jobs are shed.
	jobsPerRejection = 8
	// maxLimitReduction is the ratio of the highest limit to the lowest.
	maxLimitReduction = 64
)

// workerPolicy configures a workerPool.
type workerPolicy[Job any] struct {
	maxWorkerCount int
	run, shed      func(Job)
	// getAge returns the time since the job should have started.
	getAge func(Job) time.Duration
	// While the oldest waiting job is older than staleAge, the newest starts first, so that
	// lasting overload does not delay every job. A job that is older than maxAge is shed.
	staleAge, maxAge time.Duration
}

// workerPool runs jobs on a bounded number of goroutines. It keeps them, because a new one
// would grow its stack again for every job. Other jobs wait without a goroutine or a timer.
type workerPool[Job any] struct {
	workerPolicy[Job]
	group sync.WaitGroup
	// hasBacklog mirrors len(backlog) > 0.
	hasBacklog atomic.Bool

	mutex sync.Mutex
	// idleWorkers is a stack, because the memory of the latest worker is still cached.
	idleWorkers  []chan Job
	runningCount int
	// rejectionDebt is jobsPerRejection times the amount by which the limit is lowered.
	rejectionDebt int
	// backlog holds the waiting jobs, oldest first.
	backlog    []Job
	isDraining bool
}

func newWorkerPool[Job any](policy workerPolicy[Job]) *workerPool[Job] {
	return &workerPool[Job]{workerPolicy: policy}
}

// recordRejection reports that the cluster rejected a job as overloaded.
func (p *workerPool[Job]) recordRejection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getLimitLocked() > max(1, p.maxWorkerCount/maxLimitReduction) {
		p.rejectionDebt += jobsPerRejection
	}
}

func (p *workerPool[Job]) getLimitLocked() int {
	return p.maxWorkerCount - p.rejectionDebt/jobsPerRejection
}

func (p *workerPool[Job]) startJob(job Job) {
	if jobs := p.takeWorkerOrQueue(job); jobs != nil {
		jobs <- job
	}
}

// takeWorkerOrQueue returns the channel of an idle or new worker, or nil if it queued job.
func (p *workerPool[Job]) takeWorkerOrQueue(job Job) (jobs chan Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount >= p.getLimitLocked() {
		p.shedExpiredLocked()
		p.backlog = append(p.backlog, job)
		p.hasBacklog.Store(true)
		return nil
	}
	p.runningCount++
	last := len(p.idleWorkers) - 1
	if last < 0 {
		return p.startWorker()
	}
	jobs, p.idleWorkers = p.idleWorkers[last], p.idleWorkers[:last]
	return jobs
}

func (p *workerPool[Job]) shedExpiredLocked() {
	for len(p.backlog) >= maxBacklogCount || (len(p.backlog) > 0 && p.getAge(p.backlog[0]) > p.maxAge) {
		p.shed(p.backlog[0])
		p.backlog = p.backlog[1:]
	}
}

func (p *workerPool[Job]) startWorker() chan Job {
	jobs := make(chan Job, 1)
	p.group.Go(func() {
		for job := range jobs {
			for found := true; found; job, found = p.takeJobOrIdle(jobs) {
				p.run(job)
			}
		}
	})
	return jobs
}

func (p *workerPool[Job]) takeJobOrIdle(jobs chan Job) (job Job, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rejectionDebt = max(0, p.rejectionDebt-1)
	p.shedExpiredLocked()
	switch last := len(p.backlog) - 1; {
	case last < 0:
		p.backlog = nil
		p.hasBacklog.Store(false)
	case p.runningCount > p.getLimitLocked():
	case p.getAge(p.backlog[0]) > p.staleAge:
		job, p.backlog = p.backlog[last], p.backlog[:last]
		return job, true
	default:
		job, p.backlog = p.backlog[0], p.backlog[1:]
		return job, true
	}
	if p.runningCount--; p.isDraining {
		close(jobs)
	} else {
		p.idleWorkers = append(p.idleWorkers, jobs)
	}
	return job, false
}

// drainJobs waits for the running and waiting jobs. Only they may start further jobs.
func (p *workerPool[Job]) drainJobs() {
	p.mutex.Lock()
	p.isDraining = true
	for _, jobs := range p.idleWorkers {
		close(jobs)
	}
	p.idleWorkers = nil
	p.mutex.Unlock()
	p.group.Wait()
}
