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

// sweepInterval is how long a new thread may run on the core that it inherited.
const sweepInterval = 100 * time.Millisecond

// Partition divides the cores of the process into dedicated and shared ones.
type Partition struct {
	allowed, shared []int
	// generation counts the changes of isReleased.
	isReleased atomic.Bool
	generation atomic.Uint64

	mutex sync.Mutex
	// owners has the pin of each thread that is on a dedicated core.
	owners map[int]*Pin
}

// NewPartition moves every thread off the dedicated cores, until ctx ends. Unless
// onRelease is nil, it releases the cores for a while if other processes use them.
func NewPartition(ctx context.Context, dedicated []int, onRelease func(time.Duration)) (*Partition, error) {
	allowed, err := ListCores()
	if err != nil {
		return nil, err
	}
	p := &Partition{allowed: allowed, owners: map[int]*Pin{}}
	if p.shared = slices.DeleteFunc(slices.Clone(allowed), func(core int) bool { return slices.Contains(dedicated, core) }); len(p.shared) == 0 {
		return nil, fmt.Errorf("cores=%v leave no core for the other threads", dedicated)
	}
	if err := CheckCores(dedicated); err != nil {
		return nil, err
	}
	p.moveOtherThreads()
	go p.sweepThreads(ctx, onRelease)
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
	cores := p.shared
	if p.isReleased.Load() {
		cores = p.allowed
	}
	for _, thread := range listThreads() {
		p.mutex.Lock()
		if p.owners[thread] == nil {
			_ = setThreadCores(thread, cores) // It fails only if the thread has exited.
		}
		p.mutex.Unlock()
	}
}

func (p *Partition) sweepThreads(ctx context.Context, onRelease func(time.Duration)) {
	releaseTime := minReleaseTime
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	// The runtime counts a thread before it exists, so each change is swept twice.
	for olderCount, previousCount := 0, 0; ctx.Err() == nil; <-ticker.C {
		count, _ := runtime.ThreadCreateProfile(nil)
		if count != olderCount {
			p.moveOtherThreads()
		}
		olderCount, previousCount = previousCount, count
		if onRelease != nil && p.detectContention() {
			p.setReleased(true)
			onRelease(releaseTime)
			if timers.SleepFor(ctx, releaseTime) != nil {
				return
			}
			p.setReleased(false)
			releaseTime = min(2*releaseTime, maxReleaseTime)
		}
	}
}

// Pin keeps one goroutine on one core. It does not use runtime.LockOSThread: the
// runtime preempts a busy goroutine every 10 ms, and a locked one then waits
// for two threads to wake up.
type Pin struct {
	partition  *Partition
	core       int
	thread     int
	generation uint64
	// detector belongs to the goroutine of sweepThreads.
	detector contentionDetector
}

// NewPin returns a Pin for a dedicated core.
func (p *Partition) NewPin(core int) *Pin { return &Pin{partition: p, core: core} }

// MoveToCore moves the calling goroutine's present thread to the core, and its
// previous thread off it. It is nearly free if the thread is the same.
// It returns false while the Partition has released its cores.
func (p *Pin) MoveToCore() (isDedicated bool) {
	partition := p.partition
	if partition.isReleased.Load() {
		return false
	}
	thread := getThreadID()
	if thread == p.thread && p.generation == partition.generation.Load() {
		return true
	}
	partition.mutex.Lock()
	p.generation = partition.generation.Load()
	if partition.owners[p.thread] == p {
		delete(partition.owners, p.thread)
		_ = setThreadCores(p.thread, partition.shared)
	}
	p.thread, partition.owners[thread] = thread, p
	partition.mutex.Unlock()
	_ = setThreadCores(thread, []int{p.core}) // NewPartition has checked the core.
	if partition.isReleased.Load() {
		partition.setReleased(true) // The release may have preceded this move.
	}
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
