package runtimeconfig

import "testing"

func TestSmallMachineGetsTwoLoops(t *testing.T) {
	for coreCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 5: 2, 6: 3, 8: 4, 64: 4} {
		if actual := GetDefaultShardCount(coreCount); actual != expected {
			t.Errorf("core_count=%d: shard_count=%d, expected %d", coreCount, actual, expected)
		}
	}
}
