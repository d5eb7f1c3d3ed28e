//go:build !race

package hugepage

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func countHugePageMappings(t *testing.T) int {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	return strings.Count(string(mappings), " hg ")
}

func TestSlicesAreResidentAndUseHugePagesOnlyIfEnabled(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	defer isEnabled.Store(false)
	for expectedCount := range 2 {
		initialCount := countHugePageMappings(t)
		elements, mapping := MakeSlice[byte](2 * PageBytes)
		if count := countHugePageMappings(t) - initialCount; count != expectedCount {
			t.Errorf("huge_page_mapping_count=%d, expected %d", count, expectedCount)
		}
		var before, after unix.Rusage
		runtime.LockOSThread()
		err := unix.Getrusage(unix.RUSAGE_THREAD, &before)
		clear(elements)
		err = errors.Join(err, unix.Getrusage(unix.RUSAGE_THREAD, &after))
		runtime.UnlockOSThread()
		if faultCount := after.Minflt - before.Minflt; err != nil || faultCount > 100 {
			t.Errorf("fault_count=%d and error=%v at the first write, expected resident pages", faultCount, err)
		}
		mapping.Release()
		Enable()
	}
}
