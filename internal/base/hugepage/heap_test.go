package hugepage

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// fakeRegion records the indexes of the populated pages.
type fakeRegion struct {
	getFaultDuration func(pageIndex int) time.Duration
	err              error
	pageIndexes      []int
	hugeBytes        int
	isDisabled       bool
}

func (r *fakeRegion) populatePage(offset int) (time.Duration, error) {
	r.pageIndexes = append(r.pageIndexes, offset/PageBytes)
	return r.getFaultDuration(offset / PageBytes), r.err
}

func (r *fakeRegion) limitHugePages(offset int) { r.hugeBytes, r.isDisabled = offset, offset == 0 }

func TestReleasedAddressesGetNoHugePages(t *testing.T) {
	region := &fakeRegion{getFaultDuration: func(int) time.Duration { return 0 }}
	heap := Heap{region: region, regionBytes: 32 * marginBytes, faults: &faultMonitor{}}
	// The sizes are multiples of marginBytes.
	for _, step := range []struct{ heapSize, expectedSize int }{{1, 32}, {16, 32}, {15, 32}, {1, 3}, {4, 6}, {16, 32}, {64, 32}, {40, 32}} {
		heap.populateAhead(step.heapSize * marginBytes)
		if region.hugeBytes != step.expectedSize*marginBytes {
			t.Errorf("step=%+v has huge_bytes=%d", step, region.hugeBytes)
		}
	}
}

func TestResidentPagesLeadTheHeap(t *testing.T) {
	region := &fakeRegion{getFaultDuration: func(int) time.Duration { return 0 }}
	heap := Heap{region: region, regionBytes: 40 * PageBytes, faults: &faultMonitor{}}
	for _, step := range []struct {
		name            string
		heapPageCount   int
		expectedIndexes []int
	}{
		{"empty", 0, []int{0}},
		{"growth", 1, []int{1, 2, 3}},
		{"idle", 1, nil},
		{"burst", 20, []int{20, 21, 22, 23}},
		{"release", 5, []int{5}},
		{"end of the region", 38, []int{38, 39}},
		{"beyond the region", 50, nil},
	} {
		region.pageIndexes = nil
		if !heap.populateAhead(step.heapPageCount*PageBytes) || !slices.Equal(region.pageIndexes, step.expectedIndexes) {
			t.Errorf("step=%q has page_indexes=%v and is_disabled=%t, expected %v", step.name, region.pageIndexes, region.isDisabled, step.expectedIndexes)
		}
	}
}

func TestFrequentSlowFaultsEndTheUseOfHugePages(t *testing.T) {
	for _, test := range []struct {
		slowPageInterval int
		err              error
		isDisabled       bool
	}{{1, nil, true}, {3, nil, true}, {8, nil, false}, {8, errors.New("no memory"), true}} {
		region := &fakeRegion{err: test.err, getFaultDuration: func(pageIndex int) time.Duration {
			if pageIndex%test.slowPageInterval == 0 {
				return 10 * maxFaultDuration
			}
			return maxFaultDuration / 10
		}}
		heap, isEnabled := Heap{region: region, regionBytes: 200 * PageBytes, faults: &faultMonitor{}}, true
		for pageCount := 0; pageCount < 200 && isEnabled; pageCount++ {
			isEnabled = heap.populateAhead(pageCount * PageBytes)
		}
		if region.isDisabled != test.isDisabled || isEnabled == test.isDisabled {
			t.Errorf("test=%+v has is_disabled=%t and is_enabled=%t", test, region.isDisabled, isEnabled)
		}
	}
}
