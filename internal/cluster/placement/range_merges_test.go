package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// newSplitModel returns an idle cluster whose one initial range has been split by size and spread over all nodes.
func newSplitModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, nodeCount, 1, 0)
	m.keyBytes = slices.Repeat([]float64{4 << 20}, modelKeyCount)
	clear(m.keyLoads)
	m.runUntilConverged()
	m.requireRangeCount(512, 512)
	return m
}

func (m *model) requireRangeCount(minCount, maxCount int) {
	m.Helper()
	if count := len(m.directory.Ranges); count < minCount || count > maxCount {
		m.Fatalf("range_count=%d at time=%v, expected %d to %d", count, m.now, minCount, maxCount)
	}
}

func (m *model) runRounds(duration time.Duration) {
	m.Helper()
	for end := m.now + duration; m.now < end; {
		m.runRound(roundInterval)
	}
}

func TestEmptiedRangesMergeWithOneTemporaryGroupPerPairOfTriples(t *testing.T) {
	for _, nodeCount := range []int{3, 9, 30} {
		t.Run(fmt.Sprint("node_count=", nodeCount), func(t *testing.T) {
			t.Parallel()
			m := newSplitModel(t, nodeCount)
			groupCount := len(m.directory.Groups)
			clear(m.keyBytes)
			m.runRounds(3 * time.Minute)
			m.requireRangeCount(1, 1)
			if addedCount, expected := len(m.directory.Groups)-groupCount, nodeCount/3-1; addedCount != expected {
				t.Errorf("temporary_group_count=%d, expected %d", addedCount, expected)
			}
		})
	}
}

func TestLayoutIsBalancedAgainAfterHalfOfItsRangesHaveMerged(t *testing.T) {
	t.Parallel()
	m := newSplitModel(t, 9)
	clear(m.keyBytes[:modelKeyCount/2])
	m.runRounds(5 * time.Minute)
	m.runUntilConverged()
	// A remainder that is worth no move may stay.
	m.requireRangeCount(257, 257+256/gatherShareDivisor)
	m.requireBalanced()
}

func TestRunMovesToTheGroupWithMostOfItsBytes(t *testing.T) {
	t.Parallel()
	m := newSplitModel(t, 9)
	const keyIndex = 500
	expected := m.directory.FindGroup(makeModelKey(keyIndex))
	clear(m.keyBytes[:modelKeyCount/8])
	m.keyBytes[keyIndex] = 40 << 20
	for len(m.directory.Ranges) > 512-63 && m.now < time.Hour {
		m.runRound(roundInterval)
	}
	if first := m.directory.Ranges[0]; first.Group != expected || m.directory.FindRangeIndex(makeModelKey(modelKeyCount/8-1)) != 0 {
		t.Errorf("group=%d and span=%x, expected group=%d and the emptied keys", first.Group, m.directory.GetRangeSpan(0), expected)
	}
}

func TestMergedRangesStayBelowHalfOfTheSizeLimit(t *testing.T) {
	t.Parallel()
	m := newSplitModel(t, 9)
	m.faultProbability = 0.1
	m.keyBytes = slices.Repeat([]float64{1 << 20}, modelKeyCount)
	m.runRounds(30 * time.Minute)
	m.faultProbability = 0
	m.runRounds(10 * time.Minute)
	// Three ranges of 16 MiB fit. An interrupted run can leave two of them beside two others.
	m.requireRangeCount(512/3, 512/2)
	for _, statistics := range m.measureRanges() {
		if limit := m.directory.Settings.MaxRangeBytes / 2; statistics.Bytes > limit {
			t.Errorf("range %d has bytes=%d, expected at most %d", statistics.Range, statistics.Bytes, limit)
		}
	}
	m.runUntilConverged()
}

func TestBoundariesOfInitAndOfAnOperatorStay(t *testing.T) {
	t.Parallel()
	m := newModel(t, 6, 4, 0)
	clear(m.keyLoads)
	m.runUntilConverged()
	clear(m.keyBytes)
	for m.planner.coldRuns == nil {
		m.runRound(roundInterval)
	}
	m.applyChanges()
	// The first key already is a boundary by size, in a run that is being gathered.
	index := slices.IndexFunc(m.directory.Ranges, func(r directory.Range) bool { return r.Origin == directory.BoundaryBySize })
	keys := [][]byte{m.directory.Ranges[index].Start, makeModelKey(5001)}
	m.directory = m.directory.MakeSuccessor()
	_, err := m.directory.SplitRanges(keys...)
	m.requireNoError(err)
	m.runRounds(10 * time.Minute)
	m.requireRangeCount(6, 6)
	for _, key := range append(keys, makeModelKey(modelKeyCount/4), makeModelKey(modelKeyCount/2), makeModelKey(modelKeyCount*3/4)) {
		if m.directory.FindBoundary(key) == nil {
			t.Errorf("the boundary at key=%x was removed", key)
		}
	}
}

func TestPausedPlacementMergesNothing(t *testing.T) {
	t.Parallel()
	m := newSplitModel(t, 3)
	m.directory = m.directory.MakeSuccessor()
	m.directory.Settings.IsBalancingPaused = true
	clear(m.keyBytes)
	m.runRounds(5 * time.Minute)
	m.requireRangeCount(512, 512)
}

func TestRangesOfAStoppedNodeDelayNoOtherMerge(t *testing.T) {
	t.Parallel()
	m := newSplitModel(t, 9)
	m.downNodes = []kv.NodeID{4}
	clear(m.keyBytes)
	m.runRounds(3 * time.Minute)
	for index := 1; index < len(m.directory.Ranges); index++ {
		left, right := m.directory.Groups[m.directory.Ranges[index-1].Group], m.directory.Groups[m.directory.Ranges[index].Group]
		if left.ID == right.ID || (left.FindReplica(4) == 0 && right.FindReplica(4) == 0) {
			t.Fatalf("range_index=%d in group %d did not merge with its predecessor in group %d", index, right.ID, left.ID)
		}
	}
	m.downNodes = nil
	m.runRounds(10 * time.Minute)
	m.requireRangeCount(1, 1)
}

func TestPartsOfAHotPrefixMergeOnlyAfterTheLoadHasMovedElsewhere(t *testing.T) {
	t.Parallel()
	m := newPrefixModel(t, 9, 128)
	m.loadPrefixes(64)
	m.runBusyRounds(15 * time.Second)
	m.runUntilConverged()
	rangeCount := len(m.directory.Ranges)
	m.requireRangeCount(128+18, modelKeyCount)
	for _, factor := range []float64{0.001, 0} {
		for index := range m.keyLoads {
			m.keyLoads[index] *= factor
		}
		m.runRounds(3 * loadMergeDelay)
		m.requireRangeCount(rangeCount, rangeCount)
	}
	copy(m.keyLoads[modelKeyCount*3/4:], slices.Repeat([]float64{1}, modelKeyCount/4))
	m.runRounds(loadMergeDelay - time.Minute)
	m.requireRangeCount(rangeCount, rangeCount)
	m.runRounds(5 * time.Minute)
	m.requireRangeCount(128, 128)
}

// New keys ascend, and each expires after 400 rounds.
func TestTimeOrderedKeysWithExpiryKeepAConstantRangeCount(t *testing.T) {
	t.Parallel()
	const keysPerRound, liveKeyCount = 2, 800
	m := newModel(t, 9, 1, 0)
	clear(m.keyBytes)
	clear(m.keyLoads)
	m.runUntilConverged()
	for next := 0; next < modelKeyCount/2; next += keysPerRound {
		clear(m.keyLoads)
		m.keyLoads[next] = 20_000
		copy(m.keyBytes[next:], slices.Repeat([]float64{8 << 20}, keysPerRound))
		if next >= liveKeyCount {
			clear(m.keyBytes[next-liveKeyCount:][:keysPerRound])
		}
		m.runRound(roundInterval)
		if next >= 2*liveKeyCount {
			// The live keys fill 128 ranges of 50 MiB. Without merges, the count would reach 585.
			m.requireRangeCount(100, 150)
		}
	}
}
