package affinity

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
)

// sweepInterval is how long a new thread may run on the core that it inherited.
const sweepInterval = 100 * time.Millisecond

// Partition divides the cores of the process into dedicated and shared ones.
type Partition struct {
	shared []int

	mutex sync.Mutex
	// owners has the pin of each thread that is on a dedicated core.
	owners map[int]*Pin
}

// NewPartition moves every thread off the dedicated cores, until ctx ends.
func NewPartition(ctx context.Context, dedicated []int) (*Partition, error) {
	allowed, err := ListCores()
	if err != nil {
		return nil, err
	}
	p := &Partition{owners: map[int]*Pin{}}
	if p.shared = slices.DeleteFunc(allowed, func(core int) bool { return slices.Contains(dedicated, core) }); len(p.shared) == 0 {
		return nil, fmt.Errorf("cores=%v leave no core for the other threads", dedicated)
	}
	for _, core := range dedicated {
		if err := RunOnCores([]int{core}, func() error { return nil }); err != nil {
			return nil, fmt.Errorf("core=%d is not usable: %w", core, err)
		}
	}
	p.moveOtherThreads()
	go p.moveNewThreads(ctx)
	return p, nil
}

func (p *Partition) moveOtherThreads() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, thread := range listThreads() {
		if p.owners[thread] == nil {
			_ = setThreadCores(thread, p.shared) // It fails only if the thread has exited.
		}
	}
}

func (p *Partition) moveNewThreads(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	// The runtime counts a thread before it exists, so each change is swept twice.
	for olderCount, previousCount := 0, 0; ctx.Err() == nil; <-ticker.C {
		count, _ := runtime.ThreadCreateProfile(nil)
		if count != olderCount {
			p.moveOtherThreads()
		}
		olderCount, previousCount = previousCount, count
	}
}

// Pin keeps one goroutine on one core. It does not use runtime.LockOSThread: the
// runtime preempts a busy goroutine every 10 ms, and a locked one then waits
// for two threads to wake up.
type Pin struct {
	partition *Partition
	core      int
	thread    int
}

// NewPin returns a Pin for a dedicated core.
func (p *Partition) NewPin(core int) *Pin { return &Pin{partition: p, core: core} }

// MoveToCore moves the calling goroutine's present thread to the core, and its
// previous thread off it. It is nearly free if the thread is the same.
func (p *Pin) MoveToCore() {
	thread := getThreadID()
	if thread == p.thread {
		return
	}
	partition := p.partition
	partition.mutex.Lock()
	if partition.owners[p.thread] == p {
		delete(partition.owners, p.thread)
		_ = setThreadCores(p.thread, partition.shared)
	}
	p.thread, partition.owners[thread] = thread, p
	partition.mutex.Unlock()
	_ = setThreadCores(thread, []int{p.core}) // NewPartition has checked the core.
}

// RestrictProcess moves every thread of the process to cores.
func RestrictProcess(cores []int) { (&Partition{shared: cores}).moveOtherThreads() }

// RunOnCores calls start on a thread that is limited to cores. A process that
// start launches inherits the limit.
func RunOnCores(cores []int, start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previous, err := ListCores()
	if err == nil {
		err = setThreadCores(getThreadID(), cores)
	}
	if err != nil {
		return err
	}
	return errors.Join(start(), setThreadCores(getThreadID(), previous))
}
