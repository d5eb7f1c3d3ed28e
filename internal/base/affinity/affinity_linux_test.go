package affinity

import (
	"runtime"
	"slices"
	"testing"
)

func mustListCores(t *testing.T) []int {
	t.Helper()
	cores, err := ListCores()
	if err != nil {
		t.Fatal(err)
	}
	return cores
}

// runOnNewThread runs task on a thread that ends with it.
func runOnNewThread(task func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		task()
	}()
	<-done
}

func TestPinFollowsItsGoroutineAndFreesThePreviousThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores := mustListCores(t)
	if len(cores) < 2 {
		t.Skip("the test needs two cores")
	}
	defer RestrictProcess(cores)
	partition, err := NewPartition(t.Context(), cores[:1])
	if err != nil {
		t.Fatal(err)
	}
	requireCores := func(expected []int) {
		if actual := mustListCores(t); !slices.Equal(actual, expected) {
			t.Errorf("the thread has cores=%v, expected %v", actual, expected)
		}
	}
	requireCores(cores[1:])
	pin := partition.NewPin(cores[0])
	pin.MoveToCore()
	partition.moveOtherThreads()
	requireCores(cores[:1])
	runOnNewThread(func() {
		pin.MoveToCore()
		requireCores(cores[:1])
	})
	requireCores(cores[1:])
}

func TestPartitionRejectsAnUnknownCoreOrAllCores(t *testing.T) {
	for _, dedicated := range [][]int{{-1}, {1 << 20}, mustListCores(t)} {
		if _, err := NewPartition(t.Context(), dedicated); err == nil {
			t.Errorf("dedicated=%v was accepted", dedicated)
		}
	}
}
