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

// waitForDedication reports isActive to pin until its core is dedicated, or released.
func waitForDedication(t *testing.T, pin *Pin, isActive bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); pin.MoveToCore(isActive) != isActive; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("is_dedicated=%t for a pin with is_active=%t", !isActive, isActive)
		}
	}
}

func TestCoresAreDedicatedOnlyWhileAPinIsActive(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores := mustListCores(t)
	if len(cores) < 2 {
		t.Skip("the test needs two cores")
	}
	partition := startPartition(t, cores, nil)
	pin := partition.NewPin(cores[0])
	for index, isActive := range []bool{false, true, false, true} {
		waitForDedication(t, pin, isActive)
		expected := cores
		if isActive {
			expected = cores[:1]
		}
		// The release moves the threads after it has become visible.
		for deadline := time.Now().Add(time.Minute); !slices.Equal(mustListCores(t), expected); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the thread has cores=%v in phase_index=%d, expected %v", mustListCores(t), index, expected)
			}
		}
	}
}

// startPartition dedicates cores[0], and restores the affinity of all threads after the test.
func startPartition(t *testing.T, cores []int, onContention func(time.Duration)) *Partition {
	t.Helper()
	partition, err := NewPartition(t.Context(), cores[:1], onContention)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for !partition.isReleased.Load() {
			time.Sleep(time.Millisecond)
		}
		RestrictProcess(cores)
	})
	return partition
}

func TestPinFollowsItsGoroutineAndFreesThePreviousThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores := mustListCores(t)
	if len(cores) < 2 {
		t.Skip("the test needs two cores")
	}
	partition := startPartition(t, cores, nil)
	requireCores := func(expected []int) {
		if actual := mustListCores(t); !slices.Equal(actual, expected) {
			t.Errorf("the thread has cores=%v, expected %v", actual, expected)
		}
	}
	pin := partition.NewPin(cores[0])
	waitForDedication(t, pin, true)
	partition.moveOtherThreads()
	requireCores(cores[:1])
	runOnNewThread(func() {
		pin.MoveToCore(true)
		requireCores(cores[:1])
	})
	requireCores(cores[1:])
}

func TestPartitionReleasesAContendedCore(t *testing.T) {
	cores := mustListCores(t)
	if _, err := os.Stat("/proc/self/schedstat"); err != nil || min(len(cores), runtime.GOMAXPROCS(0)) < 2 {
		t.Skip("the test needs two cores and scheduler statistics")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	partition := startPartition(t, cores, func(time.Duration) { cancel() })
	var competitors sync.WaitGroup
	for range 2 {
		competitors.Go(func() {
			runtime.LockOSThread()
			pin := partition.NewPin(cores[0])
			for ctx.Err() == nil {
				pin.MoveToCore(true)
			}
			if actual, _ := ListCores(); pin.MoveToCore(true) || !slices.Equal(actual, cores) {
				t.Errorf("the thread has cores=%v, expected a release to %v", actual, cores)
			}
		})
	}
	competitors.Wait()
}

func TestShortOrUnattributedWaitsAreNoContention(t *testing.T) {
	var intermittent, migrating contentionDetector
	for sweep := range 100 {
		if intermittent.observeQueueTime(1, time.Duration(sweep/2)*sweepInterval, maxQueueTime) || migrating.observeQueueTime(sweep+1, time.Duration(sweep)*time.Second, maxQueueTime) {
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
