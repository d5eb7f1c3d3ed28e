package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestLeasesFollowTheLoadWithHysteresisAndCopyNothing(t *testing.T) {
	t.Parallel()
	m := newModel(t, 30, 2048, 0)
	const middleLoad = (gatherLoad + spreadLoad) / 2
	for _, phase := range []struct {
		load                  float64
		isGathered, hasChange bool
	}{{middleLoad, true, false}, {1.1 * spreadLoad, false, true}, {middleLoad, false, false}, {0.9 * gatherLoad, true, true}, {middleLoad, true, false}} {
		m.setTripleLoad(phase.load)
		m.changeCount, m.planner = 0, &Planner{}
		if m.runUntilConverged(); phase.isGathered {
			m.requireGathered()
		} else {
			m.requireEven("leased_ranges", "abc", getLeasedRanges, 0.15)
			m.requireOneLeasePerStripe()
		}
		if (m.changeCount > 0) != phase.hasChange || m.copiedBytes > 0 {
			t.Fatalf("phase=%+v: change_count=%d copied_bytes=%.0f", phase, m.changeCount, m.copiedBytes)
		}
	}
}

func (m *model) requireOneLeasePerStripe() {
	m.Helper()
	isLed := map[[2]uint32]bool{}
	for _, group := range m.directory.Groups[1:] {
		key := [2]uint32{uint32(group.Replicas[0].Node()), group.Stripe}
		if isLed[key] {
			m.Errorf("node %d leads two groups of stripe=%d", key[0], key[1])
		}
		isLed[key] = true
	}
}

// The earlier releases put each node in two triples, with a lease in each.
func TestLayoutWithOverlappingTriplesConverges(t *testing.T) {
	for _, nodeCount := range []int{9, 60} {
		t.Run(fmt.Sprint("node_count=", nodeCount), func(t *testing.T) {
			t.Parallel()
			m, zoneSize := newModel(t, nodeCount, 4096, 0), nodeCount/3
			for index := range m.directory.Groups[1:] {
				group, rotation := &m.directory.Groups[index+1], index/nodeCount
				group.Stripe = uint32(rotation)
				for position := range group.Replicas {
					zone := (index + position) % 3
					group.Replicas[position] = kv.MakeReplicaID(kv.NodeID((index/3+zone*rotation)%zoneSize*3+zone+1), 1)
				}
			}
			m.setTripleLoad(gatherLoad / 2)
			if m.runUntilConverged(); nodeCount == 9 {
				if m.changeCount > 0 {
					t.Errorf("a small cluster has change_count=%d, expected 0", m.changeCount)
				}
				return
			}
			m.requireBalanced()
			// Half of the groups keep one replica, and move the other two.
			if m.copiedBytes > 1.05*totalBytes {
				t.Errorf("copied_bytes=%.0f, expected a third of the three replicas of %d", m.copiedBytes, totalBytes)
			}
		})
	}
}

func TestUnequalLargeZonesConvergeToFewLeaseholders(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			m := newModel(t, 24+random.IntN(12), 2048, 0)
			m.random, m.faultProbability = random, 0.02
			m.setTripleLoad(gatherLoad / 2)
			m.addNodes(strings.Repeat("a", random.IntN(3)))
			m.requireNoError(m.setNodeState(kv.NodeID(1+random.IntN(24)), directory.NodeDecommissioning))
			m.runUntilConverged()
			for _, zone := range []string{"a", "b", "c"} {
				// A node may have one group less than another, which is up to a quarter of its bytes.
				m.requireEven("stored_bytes", zone, getStoredBytes, 0.25)
			}
			nodes := m.getLayout().Nodes
			nodeCount := len(nodes)
			if leaseholders := slices.DeleteFunc(nodes, func(node *parakvv1.NodeLayout) bool { return node.LeasedGroupCount == 0 }); 2*len(leaseholders) > nodeCount {
				t.Errorf("leaseholder_count=%d, expected at most half of node_count=%d", len(leaseholders), nodeCount)
			}
		})
	}
}
