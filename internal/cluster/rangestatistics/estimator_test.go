package rangestatistics

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// fakeStore gives each span the size that is listed for its Start.
type fakeStore struct {
	bytesByStart  map[string]uint64
	estimateCount int
}

func (s *fakeStore) EstimateSpanBytes(span kv.Span) (uint64, error) {
	s.estimateCount++
	return s.bytesByStart[string(span.Start)], nil
}

func (s *fakeStore) FindMiddleKey(span kv.Span) ([]byte, error) { return kv.NextKey(span.Start), nil }

func buildDirectory(t *testing.T, layout directory.Layout) *directory.Directory {
	t.Helper()
	layout.Nodes, layout.GroupCount = []directory.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}}, 1
	d, err := directory.Build(layout)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestLoadAndSplitKeysFollowTheAccessPattern(t *testing.T) {
	const transactionCount = 50_000
	d := buildDirectory(t, directory.Layout{SplitKeys: [][]byte{[]byte("hot"), []byte("sequential"), []byte("uniform")}})
	store := &fakeStore{bytesByStart: map[string]uint64{"": d.Settings.MaxRangeBytes + 1, "hot": d.Settings.MaxRangeBytes}}
	random := rand.New(rand.NewPCG(1, 1))
	var sampler Sampler
	for index := range transactionCount {
		for _, key := range []string{"hot/fees", fmt.Sprintf("sequential/%06d", index), fmt.Sprintf("uniform/%03d", random.IntN(1000)), "hot/fees"} {
			sampler.ObserveKey([]byte(key), random)
		}
	}
	statistics, err := new(Estimator).Update(store, d, []kv.GroupID{1}, []Sample{sampler.TakeSample()}, 2*time.Second)
	if err != nil || len(statistics) != len(d.Ranges) {
		t.Fatalf("statistics=%+v error=%v", statistics, err)
	}
	for index, expected := range []uint64{0, transactionCount, transactionCount / 2, transactionCount / 2} {
		s := statistics[index]
		if s.KeysPerSecond < expected*85/100 || s.KeysPerSecond > expected*115/100 {
			t.Errorf("range %q: keys_per_second=%d, expected about %d", d.Ranges[index].Start, s.KeysPerSecond, expected)
		}
		if (s.SizeSplitKey != nil) != (index == 0) || (s.LoadSplitKey != nil) != (index == 3) || (s.LoadQuantiles != nil) != (index == 3) {
			t.Errorf("range %q: size_split_key=%q load_split_key=%q", d.Ranges[index].Start, s.SizeSplitKey, s.LoadSplitKey)
		}
	}
	if key := string(statistics[3].LoadSplitKey); key < "uniform/400" || key > "uniform/600" {
		t.Errorf("load_split_key=%q, expected about uniform/500", key)
	}
}

func TestUpdatesMeasureEveryRangeWithBoundedWork(t *testing.T) {
	const rangeCount = 2000
	d := buildDirectory(t, directory.Layout{RangeCount: rangeCount})
	store := &fakeStore{bytesByStart: map[string]uint64{}}
	var estimator Estimator
	var statistics []wire.RangeStatistics
	for update := range 3 + rangeCount/maxKnownRangeCount {
		if update == 2 {
			for _, r := range d.Ranges {
				store.bytesByStart[string(r.Start)] = 7
			}
		}
		store.estimateCount = 0
		statistics, _ = estimator.Update(store, d, []kv.GroupID{1}, nil, time.Second)
		if store.estimateCount > maxNewRangeCount+maxKnownRangeCount || (update >= 2 && store.estimateCount > maxKnownRangeCount) {
			t.Fatalf("update=%d has estimate_count=%d", update, store.estimateCount)
		}
	}
	var totalBytes uint64
	for _, s := range statistics {
		totalBytes += s.Bytes
	}
	if totalBytes != 7*rangeCount {
		t.Errorf("total_bytes=%d, expected %d", totalBytes, 7*rangeCount)
	}
}
