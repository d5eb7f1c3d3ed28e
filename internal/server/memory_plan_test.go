package server

import "testing"

func TestCacheSizesFollowTheMemoryUnlessFlagsSetThem(t *testing.T) {
	for _, c := range []struct {
		config   Config
		expected memoryPlan
	}{
		{Config{MemoryBytes: 16 << 30}, memoryPlan{1 << 30, 2 << 30, 128 << 20, 4 << 30, 128 << 20, 128 << 20, 16 << 20}},
		{Config{MemoryBytes: 256 << 20}, memoryPlan{16 << 20, 32 << 20, 4 << 20, 64 << 20, 16 << 20, 32 << 20, 1 << 20}},
		{Config{MemoryBytes: 16 << 30, CacheBytes: 2 << 20, MemtableBytes: 1 << 30}, memoryPlan{1 << 20, 1 << 20, 512 << 10, 1 << 20, 1 << 30, 128 << 20, 16 << 20}},
	} {
		if actual := c.config.planMemory(); actual != c.expected {
			t.Errorf("plan=%+v for memory_bytes=%d and cache_bytes=%d, expected %+v", actual, c.config.MemoryBytes, c.config.CacheBytes, c.expected)
		}
	}
}
