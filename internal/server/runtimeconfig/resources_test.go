package runtimeconfig

import (
	"testing"
	"testing/fstest"
)

func TestMemoryLimitIsTheLeastOfMachineAndCgroups(t *testing.T) {
	for membership, expected := range map[string]uint64{"": 8192, "0::/": 8192, "0::/pod/node": 5000, "5:cpu:/pod\n4:memory:/hidden": 3000} {
		root := fstest.MapFS{
			"proc/meminfo":                               {Data: []byte("MemTotal:       8 kB\nMemFree: 1 kB\n")},
			"proc/self/cgroup":                           {Data: []byte(membership)},
			"sys/fs/cgroup/pod/memory.max":               {Data: []byte("5000\n")},
			"sys/fs/cgroup/pod/node/memory.max":          {Data: []byte("max\n")},
			"sys/fs/cgroup/memory/memory.limit_in_bytes": {Data: []byte("3000\n")},
		}
		if actual := readMemoryLimit(root); actual != expected {
			t.Errorf("limit_bytes=%d for membership=%q, expected %d", actual, membership, expected)
		}
	}
}

func TestCoreCountFollowsTheLeastCPUQuotaOfAllAncestors(t *testing.T) {
	root := fstest.MapFS{
		"sys/fs/cgroup/pod/cpu.max":                    {Data: []byte("250000 100000\n")},
		"sys/fs/cgroup/pod/a node/cpu.max":             {Data: []byte("max 100000\n")},
		"sys/fs/cgroup/pod/larger/cpu.max":             {Data: []byte("600000 100000\n")},
		"sys/fs/cgroup/pod/small/cpu.max":              {Data: []byte("50000 100000\n")},
		"sys/fs/cgroup/large/cpu.max":                  {Data: []byte("6400000 100000\n")},
		"sys/fs/cgroup/cpu/pod/cpu.cfs_quota_us":       {Data: []byte("200000\n")},
		"sys/fs/cgroup/cpu/pod/cpu.cfs_period_us":      {Data: []byte("50000\n")},
		"sys/fs/cgroup/cpu/pod/node/cpu.cfs_quota_us":  {Data: []byte("-1\n")},
		"sys/fs/cgroup/cpu/pod/node/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}
	for membership, expected := range map[string]int{
		"": 8, "0::/\n": 8, "0::/large\n": 8, "0::/pod/a node\n": 3, "0::/pod/larger\n": 3, "0::/pod/small\n": 2,
		"3:cpu,cpuacct:/pod/node\n0::/\n": 4, "3:cpuset:/pod/node\n": 8,
	} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(membership)}
		if actual := limitToCPUQuotas(root, 8); actual != expected {
			t.Errorf("core_count=%d for membership=%q, expected %d", actual, membership, expected)
		}
	}
}

func TestLoopsGetCoresOnlyOnAMachineOfTheirOwn(t *testing.T) {
	for _, c := range []struct{ coreCount, quotaCoreCount, shardCount, expectedCount int }{
		{8, 8, 4, 4}, {3, 4, 2, 2}, {8, 4, 2, 0}, {2, 2, 1, 0}, {8, 8, 5, 0}, {0, 8, 4, 0}, {8, 8, -1, 0},
	} {
		if actual := selectLoopCores(make([]int, c.coreCount), c.quotaCoreCount, c.shardCount); len(actual) != c.expectedCount {
			t.Errorf("selected_count=%d for %+v", len(actual), c)
		}
	}
}
