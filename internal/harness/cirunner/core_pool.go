package main

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// corePool allocates lanes: disjoint sets of cores. Any goroutine may call it.
type corePool struct {
	coreCount int
	// capacity serves requests in order, so narrow lanes cannot starve a wide one.
	capacity *semaphore.Weighted

	mutex     sync.Mutex
	freeCores []int
}

func newCorePool(cores []int) *corePool {
	return &corePool{coreCount: len(cores), capacity: semaphore.NewWeighted(int64(len(cores))), freeCores: slices.Clone(cores)}
}

// acquireLane waits for coreCount free cores, or for all cores of a smaller pool.
func (p *corePool) acquireLane(ctx context.Context, coreCount int) ([]int, error) {
	coreCount = min(coreCount, p.coreCount)
	err := p.capacity.Acquire(ctx, int64(coreCount))
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lane := slices.Clone(p.freeCores[:coreCount])
	p.freeCores = p.freeCores[coreCount:]
	return lane, nil
}

func (p *corePool) releaseLane(lane []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeCores = append(p.freeCores, lane...)
	slices.Sort(p.freeCores)
	p.capacity.Release(int64(len(lane)))
}
