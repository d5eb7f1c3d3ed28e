package chaos

import (
	"strings"
	"testing"
)

func TestGrowthCheckFindsEachResourceThatIsNeverFreed(t *testing.T) {
	const transferCount = 1e6
	first := usageSample{diskBytes: 5e9, memoryBytes: 1e9, backupBytes: 2e9}
	if leaks := listLeaks(first, usageSample{6e9, 1.2e9, 3e9}, transferCount); len(leaks) > 0 {
		t.Errorf("leaks=%q, expected none for the growth of the permanent rows", leaks)
	}
	for name, second := range map[string]usageSample{"disk": {10e9, 1e9, 2e9}, "memory": {5e9, 2e9, 2e9}, "backup": {5e9, 1e9, 4e9}} {
		if leaks := listLeaks(first, second, transferCount); len(leaks) != 1 || !strings.Contains(leaks[0], "second_half_"+name) {
			t.Errorf("leaks=%q, expected one of %s", leaks, name)
		}
	}
}
