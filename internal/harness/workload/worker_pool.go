package workload

import "sync"

// maxWorkerCount bounds the generator's memory while the cluster is down.
const maxWorkerCount = 200_000

// workerPool runs jobs without queueing them. It keeps its goroutines, because
// a new one would grow its stack again for every job.
type workerPool[Job any] struct {
	run   func(Job)
	group sync.WaitGroup

	mutex sync.Mutex
	// idleWorkers is a stack, because the memory of the latest worker is still cached.
	idleWorkers []chan Job
	workerCount int
	isDraining  bool
}

func newWorkerPool[Job any](run func(Job)) *workerPool[Job] { return &workerPool[Job]{run: run} }

// startJob returns false if maxWorkerCount jobs are running.
func (p *workerPool[Job]) startJob(job Job) bool {
	jobs := p.takeWorker()
	if jobs != nil {
		jobs <- job
	}
	return jobs != nil
}

// takeWorker returns the channel of an idle or new worker, or nil.
func (p *workerPool[Job]) takeWorker() (jobs chan Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleWorkers) - 1; last >= 0 {
		jobs, p.idleWorkers = p.idleWorkers[last], p.idleWorkers[:last]
	} else if p.workerCount < maxWorkerCount {
		p.workerCount++
		jobs = p.startWorker()
	}
	return jobs
}

func (p *workerPool[Job]) startWorker() chan Job {
	jobs := make(chan Job, 1)
	p.group.Go(func() {
		for job := range jobs {
			p.run(job)
			p.returnWorker(jobs)
		}
	})
	return jobs
}

func (p *workerPool[Job]) returnWorker(jobs chan Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDraining {
		close(jobs)
	} else {
		p.idleWorkers = append(p.idleWorkers, jobs)
	}
}

// drainJobs waits for the running jobs. Only they may start further jobs.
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
