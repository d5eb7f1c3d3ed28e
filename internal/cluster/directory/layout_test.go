package directory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func makeNodes(nodeCount int) []Node {
	nodes := make([]Node, nodeCount)
	for index := range nodes {
		nodes[index] = Node{StoreID: uint64(100 + index), Address: fmt.Sprintf("host-%d:7000", index), Zone: string(rune('a' + index%ReplicaCount))}
	}
	return nodes
}

func buildDirectory(t testing.TB, layout Layout) *Directory {
	t.Helper()
	d, err := Build(layout)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestEveryGroupHasOneReplicaPerZone(t *testing.T) {
	for nodeCount := ReplicaCount; nodeCount <= 20; nodeCount++ {
		d := buildDirectory(t, Layout{Nodes: makeNodes(nodeCount), RangeCount: 100, GroupCount: 100})
		for _, group := range d.Groups {
			var zones []string
			for _, replica := range group.Replicas {
				zones = append(zones, d.FindNode(replica.Node()).Zone)
			}
			if slices.Sort(zones); !slices.Equal(zones, []string{"a", "b", "c"}) || !group.IsInitial() {
				t.Fatalf("node_count=%d group=%+v: zones=%q initial=%t", nodeCount, group, zones, group.IsInitial())
			}
		}
	}
}

func TestLayoutIsBalancedAndBoundsThePeersOfANode(t *testing.T) {
	for _, test := range []struct{ nodeCount, groupCount int }{{3, 0}, {9, 0}, {60, 0}, {9, 20_000}, {60, 20_000}} {
		d := buildDirectory(t, Layout{Nodes: makeNodes(test.nodeCount), RangeCount: 20_000, GroupCount: test.groupCount})
		leasedCounts, storedCounts := make([]int, test.nodeCount), make([]int, test.nodeCount)
		peers := map[kv.NodeID]map[kv.NodeID]bool{}
		for _, group := range d.Groups[1:] {
			leasedCounts[group.Replicas[0].Node()-1] += d.CountRanges(group.ID)
			for _, replica := range group.Replicas {
				storedCounts[replica.Node()-1] += d.CountRanges(group.ID)
				if peers[replica.Node()] == nil {
					peers[replica.Node()] = map[kv.NodeID]bool{}
				}
				for _, other := range group.Replicas {
					peers[replica.Node()][other.Node()] = true
				}
			}
		}
		if tripleCount := test.nodeCount / ReplicaCount; IsLargeCluster(tripleCount) {
			if leasedCounts = slices.DeleteFunc(leasedCounts, func(count int) bool { return count == 0 }); len(leasedCounts) != tripleCount {
				t.Errorf("%+v: leaseholder_count=%d, expected %d", test, len(leasedCounts), tripleCount)
			}
		}
		for _, counts := range [][]int{leasedCounts, storedCounts} {
			if slices.Max(counts)*100 > slices.Min(counts)*101 {
				t.Errorf("%+v: range counts per node %v differ by more than 1%%", test, counts)
			}
		}
		for node, nodes := range peers {
			if delete(nodes, node); len(nodes) > 2 {
				t.Errorf("%+v: node=%d shares groups with nodes %v, expected at most 2", test, node, slices.Collect(maps.Keys(nodes)))
			}
		}
		for index := 1; index < len(d.Ranges); index++ {
			if d.Ranges[index].Group == d.Ranges[index-1].Group {
				t.Fatalf("%+v: range %d is in the same group as its predecessor", test, index)
			}
		}
	}
}

func TestInvalidLayoutIsRejected(t *testing.T) {
	for expected, layout := range map[string]Layout{
		"2 zones":          {Nodes: makeNodes(2)},
		"4 zones":          {Nodes: append(makeNodes(3), Node{Zone: "d"})},
		"max_node_count":   {Nodes: makeNodes(hlc.MaxNodeID + 1)},
		"range_count=-1":   {Nodes: makeNodes(3), RangeCount: -1},
		"max_range_count":  {Nodes: makeNodes(3), RangeCount: MaxRangeCount + 1},
		"group_count=3":    {Nodes: makeNodes(3), RangeCount: 2, GroupCount: 3},
		"group_count=-1":   {Nodes: makeNodes(3), GroupCount: -1},
		"max_group_count":  {Nodes: makeNodes(3), RangeCount: 20_000, GroupCount: 3*MaxGroupsPerNode + 1},
		"are both set":     {Nodes: makeNodes(3), RangeCount: 2, SplitKeys: [][]byte{{1}}},
		"split key 2: key": {Nodes: makeNodes(3), SplitKeys: [][]byte{{1}, nil}},
	} {
		if _, err := Build(layout); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one that names %q", err, expected)
		}
	}
}

func TestFollowersAreTheFirstCoordinatorsOfALargeCluster(t *testing.T) {
	if ranks := buildDirectory(t, Layout{Nodes: makeNodes(12), RangeCount: 200}).RankCoordinators(); ranks != nil {
		t.Errorf("a small cluster has ranks=%v, expected none", ranks)
	}
	d := buildDirectory(t, Layout{Nodes: makeNodes(60), RangeCount: 200})
	d.Nodes[1].State = NodeDraining
	ranks, isTaken := d.RankCoordinators(), map[string]bool{}
	for node, rank := range ranks {
		isTaken[fmt.Sprint(d.FindNode(node).Zone, rank)] = true
	}
	if len(isTaken) != 59 || ranks[2] != 0 {
		t.Errorf("ranks=%v, expected a unique rank in its zone for each active node", ranks)
	}
	for _, group := range d.Groups {
		if node := group.Replicas[0].Node(); ranks[node] <= 12 {
			t.Errorf("the leaseholder %d has rank=%d, ahead of a follower", node, ranks[node])
		}
	}
}
