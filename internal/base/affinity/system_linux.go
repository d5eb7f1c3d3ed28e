package affinity

import (
	"os"
	"strconv"
	"unsafe"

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

func listThreads() []int {
	entries, _ := os.ReadDir("/proc/self/task")
	threads := make([]int, len(entries))
	for index, entry := range entries {
		threads[index], _ = strconv.Atoi(entry.Name())
	}
	return threads
}
