package workload

import (
	"sync"
	"sync/atomic"
)

// maxWorkerCount bounds the generator's memory while the cluster is down.
const maxWorkerCount = 200_000

// workerPool runs jobs without queueing them. It keeps its goroutines, because
// a new one would grow its stack again for every job.
type workerPool[Job any] struct {
	run         func(Job)
	idleWorkers chan Job
	workerCount atomic.Int64
	group       sync.WaitGroup
}

func newWorkerPool[Job any](run func(Job)) *workerPool[Job] {
	return &workerPool[Job]{run: run, idleWorkers: make(chan Job)}
}

// startJob returns false if maxWorkerCount jobs are running.
func (p *workerPool[Job]) startJob(job Job) bool {
	select {
	case p.idleWorkers <- job:
		return true
	default:
		return p.startWorker(job)
	}
}

func (p *workerPool[Job]) startWorker(firstJob Job) bool {
	if p.workerCount.Add(1) > maxWorkerCount {
		return false
	}
	p.group.Go(func() {
		p.run(firstJob)
		for job := range p.idleWorkers {
			p.run(job)
		}
	})
	return true
}

// drainJobs waits for the running jobs. No job may be started afterwards.
func (p *workerPool[Job]) drainJobs() {
	close(p.idleWorkers)
	p.group.Wait()
}
