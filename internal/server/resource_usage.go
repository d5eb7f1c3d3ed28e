package server

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// addResourceUsage sets the fields for CPU and memory that the OS reports.
func addResourceUsage(response *parakvv1.GetNodeStatusResponse) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		response.CpuMicroseconds = uint64(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Microseconds())
	}
	// Rusage.Maxrss is not used, because Linux includes the parent's peak before exec.
	if process, err := procfs.Self(); err == nil {
		if memory, err := process.NewStatus(); err == nil {
			response.ResidentMemoryBytes, response.PeakResidentMemoryBytes = memory.VmRSS, memory.VmHWM
		}
	}
}
