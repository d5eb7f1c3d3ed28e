package runtimeconfig

import (
	"os"
	"runtime/metrics"
)

const (
	// The last 1/reservedMemoryDivisor of the memory is for the kernel's buffers, and for growth between two checks.
	reservedMemoryDivisor = 8
	// The heap keeps a headroom of 1/minHeadroomDivisor of the memory, and of minGCPercent of its live size. A
	// process whose live data exceeds the memory would otherwise collect continuously, and still not fit.
	minHeadroomDivisor = 16
)

// memoryUsage is one measurement of the process.
type memoryUsage struct {
	// residentBytes is zero if the system does not report it.
	residentBytes int64
	// runtimeBytes is what the runtime counts against its memory limit. Of that, it can
	// release reclaimableBytes: free pages, and objects that were not live at the last collection.
	runtimeBytes, reclaimableBytes int64
}

func measureMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	var virtualPageCount, residentPageCount int64
	scanFile(os.DirFS("/"), "proc/self/statm", "%d %d", &virtualPageCount, &residentPageCount)
	return memoryUsage{
		residentBytes:    residentPageCount * int64(os.Getpagesize()),
		runtimeBytes:     getBytes(0) - getBytes(1),
		reclaimableBytes: getBytes(2) + max(getBytes(3)-getBytes(4), 0),
	}
}

// computeRuntimeLimit returns the runtime's memory limit at which garbage cannot take the process beyond memoryBytes.
// It measures what the runtime does not count, such as the write buffers, the key filter and the block cache of a build with cgo.
func (u memoryUsage) computeRuntimeLimit(memoryBytes int64) int64 {
	externalBytes := max(u.residentBytes-u.runtimeBytes, 0)
	liveBytes := u.runtimeBytes - u.reclaimableBytes
	minLimitBytes := liveBytes + max(memoryBytes/minHeadroomDivisor, liveBytes*minGCPercent/100)
	return max(memoryBytes-memoryBytes/reservedMemoryDivisor-externalBytes, minLimitBytes)
}
