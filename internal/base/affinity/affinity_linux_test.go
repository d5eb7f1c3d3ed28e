package affinity

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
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
	partition, err := NewPartition(t.Context(), cores[:1], nil)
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

func TestPartitionReleasesAContendedCore(t *testing.T) {
	cores := mustListCores(t)
	if _, err := os.Stat("/proc/self/schedstat"); err != nil || min(len(cores), runtime.GOMAXPROCS(0)) < 2 {
		t.Skip("the test needs two cores and scheduler statistics")
	}
	defer RestrictProcess(cores)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	partition, err := NewPartition(ctx, cores[:1], func(time.Duration) { cancel() })
	if err != nil {
		t.Fatal(err)
	}
	var competitors sync.WaitGroup
	for range 2 {
		competitors.Go(func() {
			runtime.LockOSThread()
			pin := partition.NewPin(cores[0])
			for ctx.Err() == nil {
				pin.MoveToCore()
			}
			if actual, _ := ListCores(); pin.MoveToCore() || !slices.Equal(actual, cores) {
				t.Errorf("the thread has cores=%v, expected a release to %v", actual, cores)
			}
		})
	}
	competitors.Wait()
}

func TestShortOrUnattributedWaitsAreNoContention(t *testing.T) {
	var intermittent, migrating contentionDetector
	for sweep := range 100 {
		if intermittent.observeQueueTime(1, time.Duration(sweep/2)*sweepInterval) || migrating.observeQueueTime(sweep+1, time.Duration(sweep)*time.Second) {
			t.Fatalf("sweep=%d reported contention", sweep)
		}
	}
}

func TestOnlyAMajorityOfInterruptsExcludesACore(t *testing.T) {
	for expected, counts := range map[int][]uint64{2: {1, 0, 9}, -1: {5, 4, 3}} {
		if actual := findDominantCore(counts); actual != expected {
			t.Errorf("core=%d for counts=%v, expected %d", actual, counts, expected)
		}
	}
}

func TestPartitionRejectsAnUnknownCoreOrAllCores(t *testing.T) {
	for _, dedicated := range [][]int{{-1}, {1 << 20}, mustListCores(t)} {
		if _, err := NewPartition(t.Context(), dedicated, nil); err == nil {
			t.Errorf("dedicated=%v was accepted", dedicated)
		}
	}
}
