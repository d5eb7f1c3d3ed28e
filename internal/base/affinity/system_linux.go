package affinity

import (
	"fmt"
	"os"
	"strconv"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which the calling thread may run.
func ListCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	var cores []int
	for core := range 8 * int(unsafe.Sizeof(set)) {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func getThreadID() int { return unix.Gettid() }

func setThreadCores(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		if core >= 0 {
			set.Set(core)
		}
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(thread, &set))
}

// countDiskInterrupts returns a count per core, or nil if the kernel reports none.
func countDiskInterrupts() []uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	interrupts, _ := proc.Softirqs()
	return interrupts.Block
}

// readQueueTime returns how long thread has waited for a core, or zero if that is unknown.
func readQueueTime(thread int) (queueTime time.Duration) {
	var runTime time.Duration
	content, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	_, _ = fmt.Sscan(string(content), &runTime, &queueTime)
	return queueTime
}

func listThreads() []int {
	entries, _ := os.ReadDir("/proc/self/task")
	threads := make([]int, len(entries))
	for index, entry := range entries {
		threads[index], _ = strconv.Atoi(entry.Name())
	}
	return threads
}

// yieldCore returns at once if no other thread waits for the core.
func yieldCore() {
	// The call is not raw, because a garbage collection would then wait for the thread.
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
