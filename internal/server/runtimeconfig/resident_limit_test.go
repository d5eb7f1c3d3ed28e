package runtimeconfig

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
)

func TestRuntimeLimitLeavesRoomForExternalMemory(t *testing.T) {
	const memoryBytes = 1024
	for name, c := range map[string]struct {
		usage         memoryUsage
		expectedBytes int64
	}{
		"unknown resident size":         {memoryUsage{runtimeBytes: 300, reclaimableBytes: 100}, 896},
		"external memory":               {memoryUsage{residentBytes: 700, runtimeBytes: 300, reclaimableBytes: 100}, 496},
		"live data above the memory":    {memoryUsage{residentBytes: 1500, runtimeBytes: 1100, reclaimableBytes: 100}, 1250},
		"only external memory above it": {memoryUsage{residentBytes: 1500, runtimeBytes: 200, reclaimableBytes: 100}, 164},
	} {
		if actual := c.usage.computeRuntimeLimit(memoryBytes); actual != c.expectedBytes {
			t.Errorf("%s: limit_bytes=%d, expected %d", name, actual, c.expectedBytes)
		}
	}
}

func TestSizeHeapSetsTheRuntimeLimit(t *testing.T) {
	const memoryBytes = 64 << 30
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGCPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), heapCheckInterval*3/2)
		defer cancel()
		SizeHeap(ctx, memoryBytes)
	})
	if actual := debug.SetMemoryLimit(-1); actual < memoryBytes/2 || actual > memoryBytes*7/8 {
		t.Errorf("limit_bytes=%d, expected 1/2 to 7/8 of memory_bytes=%d", actual, int64(memoryBytes))
	}
	if usage := measureMemoryUsage(); usage.runtimeBytes <= usage.reclaimableBytes || (runtime.GOOS == "linux" && usage.residentBytes == 0) {
		t.Errorf("usage=%+v, expected live and resident bytes", usage)
	}
}
