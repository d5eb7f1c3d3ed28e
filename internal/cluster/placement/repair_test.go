package placement

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// buildDirectory gives node N the store ID N and the address "host-N", in zones a, b, c, a, ...
func buildDirectory(t *testing.T, nodeCount int) *directory.Directory {
	t.Helper()
	layout := directory.Layout{RangeCount: 90, GroupCount: 90}
	for index := range nodeCount {
		layout.Nodes = append(layout.Nodes, directory.Node{StoreID: uint64(index + 1), Address: fmt.Sprintf("host-%d", index+1), Zone: string(rune('a' + index%3))})
	}
	d, err := directory.Build(layout)
	if err != nil {
		t.Fatal(err)
	}
	encoded := codec.Append(nil, d)
	t.Cleanup(func() {
		if !bytes.Equal(codec.Append(nil, d), encoded) {
			t.Error("the published directory was modified")
		}
	})
	return d
}

func reportHealth(exceptions map[kv.NodeID]Health) func(*directory.Node) Health {
	return func(node *directory.Node) Health {
		if health, found := exceptions[node.ID]; found {
			return health
		}
		return HealthLive
	}
}

func TestLostReplicasSpreadOverTheirZoneUnderNewIDs(t *testing.T) {
	current, getHealth := buildDirectory(t, 9), reportHealth(map[kv.NodeID]Health{1: HealthLost})
	next := ReplaceLostReplicas(current, getHealth, nil)
	replicaCounts := map[kv.NodeID]int{}
	for _, group := range next.Groups {
		for index, replica := range group.Replicas {
			replicaCounts[replica.Node()]++
			expected := []kv.ReplicaID{current.Groups[group.ID].Replicas[index]}
			if expected[0].Node() == 1 {
				expected = []kv.ReplicaID{kv.MakeReplicaID(4, next.Version), kv.MakeReplicaID(7, next.Version)}
			}
			if !slices.Contains(expected, replica) {
				t.Fatalf("group=%d has replica=%d, expected one of %v", group.ID, replica, expected)
			}
		}
	}
	if difference := replicaCounts[4] - replicaCounts[7]; difference < -1 || difference > 1 {
		t.Errorf("replica_counts=%v, expected nodes 4 and 7 to differ by at most 1", replicaCounts)
	}
	if again := ReplaceLostReplicas(next, getHealth, nil); again != nil {
		t.Errorf("a second pass produced version=%d", again.Version)
	}
}

func TestReplicaStaysWithoutALossAMajorityAndATarget(t *testing.T) {
	for name, exceptions := range map[string]map[kv.NodeID]Health{
		"no node is lost":  {1: HealthUnknown},
		"no live majority": {1: HealthLost, 2: HealthUnknown, 5: HealthUnknown},
		"no live target":   {1: HealthLost, 4: HealthUnknown},
	} {
		if next := ReplaceLostReplicas(buildDirectory(t, 6), reportHealth(exceptions), nil); next != nil {
			t.Errorf("%s: produced version=%d, expected no change", name, next.Version)
		}
	}
}

func TestEmptyGroupThatLosesASecondInitialMemberIsRemoved(t *testing.T) {
	current := buildDirectory(t, 6).MakeSuccessor()
	added, err := current.AddGroup([]kv.NodeID{1, 2, 3}, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, lost := range []kv.NodeID{1, 2} {
		current = ReplaceLostReplicas(current, reportHealth(map[kv.NodeID]Health{lost: HealthLost}), nil)
		if isRemoved := current.Groups[added].IsRemoved(); isRemoved != (lost == 2) {
			t.Fatalf("after the loss of node %d: removed=%t", lost, isRemoved)
		}
	}
}

func TestLastNodeOfALargeZoneTakesALimitedShare(t *testing.T) {
	lost := map[kv.NodeID]Health{}
	for id := kv.NodeID(4); id <= 30; id += 3 {
		lost[id] = HealthLost
	}
	next := ReplaceLostReplicas(buildDirectory(t, 30), reportHealth(lost), nil)
	if count := countReplicas(next)[1]; count != 36 {
		t.Errorf("replica_count=%d, expected 36: four tenths of 91 groups", count)
	}
}
