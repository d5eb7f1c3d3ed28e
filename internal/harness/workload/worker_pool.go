package workload

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxBacklogCount bounds the memory of waiting jobs.
const maxBacklogCount = 4 << 20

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
	idleWorkers []chan Job
	workerCount int
	// backlog holds the waiting jobs, oldest first.
	backlog    []Job
	isDraining bool
}

func newWorkerPool[Job any](policy workerPolicy[Job]) *workerPool[Job] {
	return &workerPool[Job]{workerPolicy: policy}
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
	if last := len(p.idleWorkers) - 1; last >= 0 {
		jobs, p.idleWorkers = p.idleWorkers[last], p.idleWorkers[:last]
	} else if p.workerCount < p.maxWorkerCount {
		p.workerCount++
		jobs = p.startWorker()
	} else {
		p.shedExpiredLocked()
		p.backlog = append(p.backlog, job)
		p.hasBacklog.Store(true)
	}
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
	p.shedExpiredLocked()
	switch last := len(p.backlog) - 1; {
	case last >= 0 && p.getAge(p.backlog[0]) > p.staleAge:
		job, p.backlog = p.backlog[last], p.backlog[:last]
		return job, true
	case last >= 0:
		job, p.backlog = p.backlog[0], p.backlog[1:]
		return job, true
	case p.isDraining:
		p.workerCount--
		close(jobs)
	default:
		p.idleWorkers = append(p.idleWorkers, jobs)
	}
	if p.backlog != nil {
		p.backlog = nil
		p.hasBacklog.Store(false)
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
	p.workerCount -= len(p.idleWorkers)
	p.idleWorkers = nil
	p.mutex.Unlock()
	p.group.Wait()
}
