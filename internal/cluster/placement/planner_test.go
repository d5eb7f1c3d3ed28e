package placement

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

var seedCount = flag.Uint64("seed-count", 6, "the number of random scenarios")

const totalBytes = modelKeyCount << 20

func TestBalancedClusterDoesNotChange(t *testing.T) {
	for _, size := range [][3]int{{3, 1024, 0}, {9, 2048, 0}, {60, 8192, 0}, {9, 2048, 2048}, {9, 1024, 120}} {
		t.Run(fmt.Sprintf("nodes, ranges and groups=%v", size), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, size[0], size[1], size[2])
			// A quarter of the load follows the benchmark's Zipf distribution.
			for rank, index := range m.random.Perm(modelKeyCount) {
				m.keyLoads[index] = 40 + 6500/math.Pow(float64(rank+1), 0.99)
			}
			m.runUntilConverged()
			if m.changeCount > 0 {
				t.Errorf("change_count=%d, expected 0", m.changeCount)
			}
		})
	}
}

func TestGrowthCopiesLittleMoreThanTheNewNodesHold(t *testing.T) {
	for _, addedCount := range []int{3, 9, 21} {
		t.Run(fmt.Sprint("added_count=", addedCount), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 9, 2048, 0)
			m.addNodes(strings.Repeat("abc", addedCount/3))
			m.runUntilConverged()
			m.requireBalanced()
			if needed := 3.0 * totalBytes * float64(addedCount) / float64(9+addedCount); m.copiedBytes > 1.1*needed {
				t.Errorf("copied_bytes=%.0f, expected at most 10%% above %.0f", m.copiedBytes, needed)
			}
		})
	}
}

// planRounds calls check with each planned directory, until the planner has been idle for a while.
func (m *model) planRounds(check func(next *directory.Directory)) {
	for idleCount := 0; idleCount < unchangedRoundCount; idleCount++ {
		m.now += gatherDelay / 2 // A copy takes that long.
		m.applyChanges()
		next, err := m.planner.Plan(m.takeLoadReport(), nil, m.now)
		if m.requireNoError(err); next != nil {
			m.directory, idleCount = next, 0
			check(next)
		}
	}
}

func TestGrowthGathersNoLeasesWhileTheOldNodesHaveTheLoad(t *testing.T) {
	m := newModel(t, 9, 2048, 0)
	m.setTripleLoad(1.8 * spreadLoad)
	m.runUntilConverged()
	m.addNodes(strings.Repeat("abc", 7))
	m.planRounds(func(*directory.Directory) {
		for _, node := range m.getLayout().Nodes {
			if getLoad(node) > spreadLoad {
				t.Fatalf("node %d has keys_per_second=%.0f, expected at most %d", node.NodeId, getLoad(node), spreadLoad)
			}
		}
	})
	m.runUntilConverged()
	m.requireGathered()
}

func TestNodesThatJoinOneByOneEndOnFewTriples(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 1024, 0)
	for _, zone := range "abcabc" {
		m.addNodes(string(zone))
		m.runUntilConverged()
		m.requireEven("leased_ranges", "abc", getLeasedRanges, 0.15)
		// In zones of different sizes, a node may have one group more than another.
		m.requireEven("stored_bytes", string(zone), getStoredBytes, 0.2)
	}
	m.requireBalanced()
	t.Logf("copied %.2f times the data", m.copiedBytes/totalBytes)
}

func TestFixedGroupCountSurvivesGrowth(t *testing.T) {
	for _, groupCount := range []int{36, 1024} {
		t.Run(fmt.Sprint("group_count=", groupCount), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 9, 1024, groupCount)
			m.addNodes("abcabcabc")
			m.runUntilConverged()
			m.requireEven("leased_ranges", "abc", getLeasedRanges, 0.15)
			m.requireEven("stored_bytes", "abc", getStoredBytes, 0.15)
			if layout := m.getLayout(); int(layout.GroupCount) != groupCount || layout.TripleCount > 18 {
				t.Errorf("group_count=%d triple_count=%d, expected %d and at most 18", layout.GroupCount, layout.TripleCount, groupCount)
			}
		})
	}
}

func TestOneRangeSpreadsOverAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		keyBytes, keyLoad float64
		getValue          func(*parakvv1.NodeLayout) float64
	}{"by size": {1 << 20, 0, getStoredBytes}, "by load": {1, 50, getLoad}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 9, 1, 0)
			m.keyBytes, m.keyLoads = slices.Repeat([]float64{test.keyBytes}, modelKeyCount), slices.Repeat([]float64{test.keyLoad}, modelKeyCount)
			m.runUntilConverged()
			m.requireEven("value", "abc", test.getValue, 0.25)
			for _, statistics := range m.measureRanges() {
				if statistics.Bytes > m.directory.Settings.MaxRangeBytes {
					t.Errorf("range %d has bytes=%d, expected at most max_range_bytes", statistics.Range, statistics.Bytes)
				}
			}
		})
	}
}

func TestHotSpanIsSplitAndSpread(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 128, 0)
	for _, first := range []int{0, 4096} {
		m.keyLoads = slices.Repeat([]float64{10}, modelKeyCount)
		copy(m.keyLoads[first:], slices.Repeat([]float64{2000}, 64))
		m.runUntilConverged()
		m.requireEven("load", "abc", getLoad, 0.4)
		m.requireEven("stored_bytes", "abc", getStoredBytes, 0.15)
	}
}

func TestTwoHotKeysDoNotShareALeaseholder(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 1024, 0)
	first, second := 0, 18*modelKeyCount/1024
	m.keyLoads[first], m.keyLoads[second] = 100_000, 90_000
	findLeaseholder := func(index int) kv.NodeID {
		return m.directory.Groups[m.directory.FindGroup(makeModelKey(index))].Replicas[0].Node()
	}
	if findLeaseholder(first) != findLeaseholder(second) {
		t.Fatal("the keys start on different nodes")
	}
	m.runUntilConverged()
	if node := findLeaseholder(first); node == findLeaseholder(second) {
		t.Errorf("node %d leads both hot keys", node)
	}
}

func TestDecommissionedNodesLeaveAndGroupsMerge(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 12, 2048, 0)
			m.directory.Settings.IsBalancingPaused = isPaused
			for node := range kv.NodeID(3) {
				m.requireNoError(m.setNodeState(node+1, directory.NodeDecommissioning))
			}
			m.runUntilConverged()
			for _, node := range m.directory.Nodes[:3] {
				if node.State != directory.NodeDecommissioned || countReplicas(m.directory)[node.ID] > 0 {
					t.Errorf("node %d has state=%v and replica_count=%d", node.ID, node.State, countReplicas(m.directory)[node.ID])
				}
			}
			if !isPaused {
				m.requireBalanced()
			} else if needed := 0.75 * totalBytes; m.copiedBytes > 1.05*needed {
				t.Errorf("copied_bytes=%.0f, expected %.0f", m.copiedBytes, needed)
			}
		})
	}
}

func TestDecommissionFinishesBesideADrainingNode(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		for _, nodes := range [][2]kv.NodeID{{1, 4}, {1, 7}, {4, 1}, {7, 4}} {
			t.Run(fmt.Sprint("paused=", isPaused, " nodes=", nodes), func(t *testing.T) {
				t.Parallel()
				leaving, draining := nodes[0], nodes[1]
				m := newModel(t, 9, 512, 0)
				m.directory.Settings.IsBalancingPaused = isPaused
				m.requireNoError(m.setNodeState(draining, directory.NodeDraining))
				m.requireNoError(m.setNodeState(leaving, directory.NodeDecommissioning))
				m.runUntilConverged()
				if state := m.directory.FindNode(leaving).State; state != directory.NodeDecommissioned {
					t.Fatalf("state=%v with replica_count=%d, expected a decommissioned node", state, countReplicas(m.directory)[leaving])
				}
				m.incarnations[draining]++
				if m.runUntilConverged(); !isPaused {
					m.requireEven("bytes", "a", getStoredBytes, 0.25)
				}
			})
		}
	}
}

func TestUnsafeNodeStatesAreRejected(t *testing.T) {
	m := newModel(t, 4, 1024, 8)
	m.directory.Settings.IsBalancingPaused = true
	requireRejection := func(node kv.NodeID, state directory.NodeState, expected string) {
		t.Helper()
		if err := m.setNodeState(node, state); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("node %d to state=%v: error=%v, expected %q", node, state, err, expected)
		}
	}
	requireRejection(5, directory.NodeDraining, "does not exist")
	requireRejection(2, directory.NodeDecommissioning, `last active node of zone "b"`)
	m.downNodes = []kv.NodeID{3}
	requireRejection(3, directory.NodeDraining, "does not respond")
	requireRejection(2, directory.NodeDraining, "the system group would have no majority without node 2")
	requireRejection(4, directory.NodeDecommissioning, "no majority without node 4")
	m.downNodes = nil

	m.requireNoError(m.setNodeState(1, directory.NodeDraining))
	requireRejection(4, directory.NodeDecommissioning, `last active node of zone "a"`)
	m.requireNoError(m.setNodeState(4, directory.NodeDraining))
	m.runUntilConverged()
	requireRejection(2, directory.NodeDraining, "no majority without node 2")
	m.incarnations[1]++
	m.requireNoError(m.setNodeState(4, directory.NodeActive))
	m.runUntilConverged()
	if state := m.directory.FindNode(1).State; state != directory.NodeActive {
		t.Errorf("state=%v after a restart, expected active", state)
	}
	m.requireNoError(m.setNodeState(2, directory.NodeDraining))
}

// Updates are lost, handovers are cancelled, and the planner loses its state.
func TestRandomChangesConvergeToABalancedLayout(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			m := newModel(t, 3+random.IntN(10), 1<<random.IntN(11), 0)
			m.random, m.faultProbability = random, 0.1
			for range 3 {
				for range random.IntN(4) {
					m.addNodes(string(rune('a' + random.IntN(3))))
				}
				for range random.IntN(3) {
					// A rejection changes nothing.
					_ = m.setNodeState(kv.NodeID(1+random.IntN(len(m.directory.Nodes))), directory.NodeDecommissioning)
				}
				for first, index := random.IntN(modelKeyCount-64), 0; index < 64; index++ {
					m.keyBytes[first+index] += random.Float64() * (16 << 20)
					m.keyLoads[(7*first+index)%modelKeyCount] += random.Float64() * 2000
				}
				m.keyLoads[random.IntN(modelKeyCount)] += 20_000
				m.runUntilConverged()
				layout := m.getLayout()
				if layout.GroupCount != layout.DesiredGroupCount || slices.ContainsFunc(m.directory.Nodes, func(node directory.Node) bool {
					return node.State == directory.NodeDecommissioning
				}) {
					t.Fatalf("a merge or a decommission is unfinished: %v", layout)
				}
				for _, zone := range []string{"a", "b", "c"} {
					m.requireEven("stored_bytes", zone, getStoredBytes, 0.35)
				}
			}
		})
	}
}
