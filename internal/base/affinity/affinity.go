package affinity

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// sweepInterval is how long a new thread may run on the core that it inherited.
	sweepInterval = 100 * time.Millisecond
	// A Partition releases its cores after maxIdleSweepCount sweeps without an active Pin.
	maxIdleSweepCount = 10
)

// Partition divides the cores of the process into dedicated and shared ones, while a Pin
// is active. At other times it is released: every thread may use every core.
type Partition struct {
	allowed, shared []int
	// generation counts the changes of isReleased.
	isReleased atomic.Bool
	generation atomic.Uint64
	// demand has an element if a Pin was active since the last sweep.
	demand chan struct{}

	mutex sync.Mutex
	// owners has the pin of each thread that is on a dedicated core.
	owners map[int]*Pin
}

// NewPartition returns a released Partition, which follows its pins until ctx ends. Unless
// onContention is nil, it also releases the cores for a while if other processes use them.
func NewPartition(ctx context.Context, dedicated []int, onContention func(time.Duration)) (*Partition, error) {
	allowed, err := ListCores()
	if err != nil {
		return nil, err
	}
	p := &Partition{allowed: slices.Concat(allowed, dedicated), demand: make(chan struct{}, 1), owners: map[int]*Pin{}}
	if p.shared = slices.DeleteFunc(slices.Clone(allowed), func(core int) bool { return slices.Contains(dedicated, core) }); len(p.shared) == 0 {
		return nil, fmt.Errorf("cores=%v leave no core for the other threads", dedicated)
	}
	if err := CheckCores(dedicated); err != nil {
		return nil, err
	}
	p.setReleased(true)
	go p.followDemand(ctx, onContention)
	return p, nil
}

// CheckCores returns an error unless a thread can move to each of cores.
func CheckCores(cores []int) error {
	for _, core := range cores {
		if err := RunOnCores([]int{core}, func() error { return nil }); err != nil {
			return fmt.Errorf("core=%d is not usable: %w", core, err)
		}
	}
	return nil
}

func (p *Partition) moveOtherThreads() {
	for _, thread := range listThreads() {
		p.mutex.Lock()
		cores := p.shared
		if p.isReleased.Load() {
			cores = p.allowed
		}
		if p.owners[thread] == nil {
			_ = setThreadCores(thread, cores) // It fails only if the thread has exited.
		}
		p.mutex.Unlock()
	}
}

func (p *Partition) followDemand(ctx context.Context, onContention func(time.Duration)) {
	for releaseTime := minReleaseTime; ctx.Err() == nil; {
		select {
		case <-p.demand:
		case <-ctx.Done():
			return
		}
		p.setReleased(false)
		isContended := p.sweepThreads(ctx, onContention != nil)
		if p.setReleased(true); isContended {
			onContention(releaseTime)
			_ = timers.SleepFor(ctx, releaseTime) // The loop checks ctx.
			releaseTime = min(2*releaseTime, maxReleaseTime)
		}
	}
}

// sweepThreads keeps new threads off the dedicated cores until the pins are idle, ctx ends,
// or the cores are contended.
func (p *Partition) sweepThreads(ctx context.Context, detectsContention bool) (isContended bool) {
	olderCount, previousCount := 0, 0
	for idleCount := 0; !isContended && idleCount < maxIdleSweepCount && timers.SleepFor(ctx, sweepInterval) == nil; {
		// The runtime counts a thread before it exists, so each change is swept twice.
		count, _ := runtime.ThreadCreateProfile(nil)
		if count != olderCount {
			p.moveOtherThreads()
		}
		olderCount, previousCount = previousCount, count
		select {
		case <-p.demand:
			idleCount = 0
		default:
			idleCount++
		}
		isContended = detectsContention && p.detectContention()
	}
	return isContended
}

// Pin keeps one goroutine on one core. It does not use runtime.LockOSThread: the
// runtime preempts a busy goroutine every 10 ms, and a locked one then waits
// for two threads to wake up.
type Pin struct {
	partition  *Partition
	core       int
	thread     int
	generation uint64
	// detector belongs to the goroutine of followDemand.
	detector contentionDetector
}

// NewPin returns a Pin for a dedicated core.
func (p *Partition) NewPin(core int) *Pin { return &Pin{partition: p, core: core} }

// MoveToCore moves the calling goroutine's present thread to the core, and its
// previous thread off it. It is nearly free if the thread is the same.
// It returns false while the Partition is released, which isActive soon ends.
func (p *Pin) MoveToCore(isActive bool) (isDedicated bool) {
	partition := p.partition
	if isActive {
		select {
		case partition.demand <- struct{}{}:
		default:
		}
	}
	if partition.isReleased.Load() {
		return false
	}
	thread := getThreadID()
	if thread == p.thread && p.generation == partition.generation.Load() {
		return true
	}
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if partition.isReleased.Load() {
		return false
	}
	p.generation = partition.generation.Load()
	if partition.owners[p.thread] == p {
		delete(partition.owners, p.thread)
		_ = setThreadCores(p.thread, partition.shared)
	}
	p.thread, partition.owners[thread] = thread, p
	_ = setThreadCores(thread, []int{p.core}) // NewPartition has checked the core.
	return true
}

// ListQuietCores is ListCores without a core that handles most of the disks' interrupts.
// Every sync waits for kernel threads on that core.
func ListQuietCores() ([]int, error) {
	cores, err := ListCores()
	diskCore := findDominantCore(countDiskInterrupts())
	return slices.DeleteFunc(cores, func(core int) bool { return core == diskCore }), err
}

// findDominantCore returns the index with more than half of the total, or -1.
func findDominantCore(counts []uint64) int {
	var total uint64
	for _, count := range counts {
		total += count
	}
	return slices.IndexFunc(counts, func(count uint64) bool { return count > total/2 })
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
