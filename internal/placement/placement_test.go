package placement

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/kv"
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

func TestNewStoreRetiresTheNodeAtItsAddressOnce(t *testing.T) {
	id, next, err := AdmitNode(buildDirectory(t, 3), 99, "host-1", "a")
	if err != nil || id != 4 || next.Version != 2 || !next.FindNode(1).Retired || next.FindNode(2).Retired || next.FindNode(4).Retired {
		t.Fatalf("id=%d error=%v directory=%+v, expected node 4 in version 2 with only node 1 retired", id, err, next)
	}
	if id, unchanged, err := AdmitNode(next, 99, "host-1", "a"); id != 4 || unchanged != nil || err != nil {
		t.Errorf("repeated request: id=%d directory=%+v error=%v, expected node 4 and no change", id, unchanged, err)
	}
	if _, _, err := AdmitNode(next, 1, "host-9", "a"); err == nil {
		t.Error("the retired store was admitted again")
	}
}

func TestMovedNodeKeepsItsIDAndRetiresNobody(t *testing.T) {
	id, next, err := AdmitNode(buildDirectory(t, 3), 1, "host-2", "a")
	if err != nil || id != 1 || next.FindNode(1).Address != "host-2" || next.FindNode(2).Retired {
		t.Fatalf("id=%d error=%v directory=%+v, expected node 1 at host-2 and node 2 not retired", id, err, next)
	}
}

func TestUnknownOrChangedZoneIsRefused(t *testing.T) {
	for storeID, zone := range map[uint64]string{99: "d", 1: "b"} {
		if _, next, err := AdmitNode(buildDirectory(t, 3), storeID, "host-1", zone); err == nil || next != nil {
			t.Errorf("store_id=%d zone=%q: error=%v directory=%+v, expected only an error", storeID, zone, err, next)
		}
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

func TestEmptyGroupThatLosesASecondFounderIsRemoved(t *testing.T) {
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
