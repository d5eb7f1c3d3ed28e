package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// busyRoundInterval is that of a real cluster with 20,000 ranges.
const busyRoundInterval = 350 * time.Millisecond

// listModelQuantiles returns 256 keys, each of which starts an equal share of the loads.
func listModelQuantiles(loads []float64, firstIndex int, totalLoad float64) (quantiles [][]byte) {
	const quantileCount = 256
	sum := 0.0
	for offset, load := range loads {
		for sum += load; len(quantiles) < quantileCount && float64(len(quantiles))*totalLoad/quantileCount < sum; {
			quantiles = append(quantiles, makeModelKey(firstIndex+offset))
		}
	}
	return quantiles
}

// newPrefixModel returns an idle cluster with little data.
func newPrefixModel(t *testing.T, nodeCount, rangeCount int) *model {
	m := newModel(t, nodeCount, rangeCount, 0)
	m.keyBytes, m.keyLoads = slices.Repeat([]float64{1}, modelKeyCount), make([]float64, modelKeyCount)
	m.runUntilConverged()
	return m
}

// loadPrefixes puts all load on three spans of keyCount keys.
func (m *model) loadPrefixes(keyCount int) {
	for index, load := range []float64{1_000_000, 500_000, 250_000} {
		copy(m.keyLoads[index*modelKeyCount/4:], slices.Repeat([]float64{load / float64(keyCount)}, keyCount))
	}
}

func (m *model) runBusyRounds(duration time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.runRound(busyRoundInterval)
	}
}

func TestHotPrefixesAreScatteredWithinSeconds(t *testing.T) {
	for _, test := range []struct {
		nodeCount, rangeCount, keyCount int
		duration                        time.Duration
	}{{3, 32, 256, 10 * time.Second}, {9, 1, 256, 15 * time.Second}, {9, 128, 64, 15 * time.Second}, {60, 16, 512, 20 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m := newPrefixModel(t, test.nodeCount, test.rangeCount)
			m.loadPrefixes(test.keyCount)
			m.runBusyRounds(test.duration)
			m.requireEven("load", "abc", getLoad, 0.2)
			m.runUntilConverged()
			m.requireEven("load", "abc", getLoad, 0.2)
		})
	}
}

func TestShortBurstStartsNoScatter(t *testing.T) {
	m := newPrefixModel(t, 9, 128)
	for range 5 {
		m.loadPrefixes(64)
		m.runBusyRounds(2 * busyRoundInterval)
		clear(m.keyLoads)
		m.runBusyRounds(2 * busyRoundInterval)
	}
	if len(m.directory.Ranges) != 128 {
		t.Errorf("range_count=%d, expected 128", len(m.directory.Ranges))
	}
}

func TestScatterLeavesOutNodesThatAreDown(t *testing.T) {
	m := newPrefixModel(t, 9, 128)
	m.loadPrefixes(64)
	m.downNodes = []kv.NodeID{m.directory.Groups[m.directory.FindGroup(makeModelKey(modelKeyCount/2))].Replicas[1].Node()}
	m.runBusyRounds(15 * time.Second)
	if m.planner.scatter != nil || len(m.directory.Ranges) == 128 {
		t.Errorf("scatter=%v range_count=%d, expected a finished scatter", m.planner.scatter, len(m.directory.Ranges))
	}
}

// Updates are lost, handovers are cancelled, and the planner loses its state.
func TestInterruptedScatterEndsBalanced(t *testing.T) {
	t.Parallel()
	m := newPrefixModel(t, 9, 128)
	m.faultProbability = 0.2
	m.loadPrefixes(64)
	m.runUntilConverged()
	m.requireEven("load", "abc", getLoad, 0.4)
	if layout := m.getLayout(); layout.GroupCount != layout.DesiredGroupCount {
		t.Errorf("group_count=%d, expected %d", layout.GroupCount, layout.DesiredGroupCount)
	}
}

// The slow node delays the first scatter for its whole timeout.
func TestScatterTakesUpAHotGroupThatItsStatisticsLacked(t *testing.T) {
	t.Parallel()
	m := newPrefixModel(t, 9, 128)
	m.loadPrefixes(64)
	m.unreportedGroup = m.directory.FindGroup(makeModelKey(0))
	m.slowNode = m.directory.Groups[m.directory.FindGroup(makeModelKey(modelKeyCount/2))].Replicas[0].Node()
	for m.planner.scatter == nil || !m.planner.scatter.hasTargets {
		m.runRound(busyRoundInterval)
	}
	m.unreportedGroup = 0
	m.runBusyRounds(2 * time.Second)
	if first, end := m.directory.FindRangeIndexes(kv.Span{End: makeModelKey(64)}); end-first < 18 {
		t.Fatalf("the hottest prefix has range_count=%d, expected at least one for each of 18 groups", end-first)
	}
	m.slowNode = 0
	m.runBusyRounds(15 * time.Second)
	m.requireEven("load", "abc", getLoad, 0.2)
}

func TestOnlyHandoversForLoadAreUrgentAndStartBesideALaggingFollower(t *testing.T) {
	t.Parallel()
	m := newPrefixModel(t, 9, 128)
	requireFirstHandover := func(isUrgent bool) {
		t.Helper()
		for deadline := m.now + 10*time.Second; len(m.directory.Handovers) == 0 && m.now < deadline; {
			m.runRound(busyRoundInterval)
		}
		if handovers := m.directory.Handovers; len(handovers) == 0 || handovers[0].IsUrgent != isUrgent {
			t.Fatalf("handovers=%+v, expected one with is_urgent=%t", handovers, isUrgent)
		}
	}
	m.addNodes("abc")
	requireFirstHandover(false)
	m.runUntilConverged()
	m.laggingNode = m.directory.Groups[m.directory.FindGroup(makeModelKey(0))].Replicas[2].Node()
	copy(m.keyLoads, slices.Repeat([]float64{10_000}, 64))
	requireFirstHandover(true)
}
