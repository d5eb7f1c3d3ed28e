package placement

import (
	"errors"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// requireDisplacedNodes also requires that no node is retired.
func requireDisplacedNodes(t *testing.T, d *directory.Directory, expected ...kv.NodeID) {
	t.Helper()
	for _, node := range d.Nodes {
		if node.Retired || (node.State == directory.NodeDisplaced) != slices.Contains(expected, node.ID) {
			t.Fatalf("nodes=%+v, expected displaced_node_ids=%v and no retired node", d.Nodes, expected)
		}
	}
}

func TestNewStoreDisplacesTheNodeAtItsAddressOnce(t *testing.T) {
	id, next, err := AdmitNode(buildDirectory(t, 3), 99, "host-1", "a")
	if err != nil || id != 4 || next.Version != 2 {
		t.Fatalf("id=%d error=%v, expected node 4 in version 2", id, err)
	}
	requireDisplacedNodes(t, next, 1)
	if id, unchanged, err := AdmitNode(next, 99, "host-1", "a"); id != 4 || unchanged != nil || err != nil {
		t.Errorf("repeated request: id=%d directory=%+v error=%v, expected node 4 and no change", id, unchanged, err)
	}
	next.FindNode(1).Retired = true
	if _, _, err := AdmitNode(next, 1, "host-1", "a"); err == nil || ReinstateNode(next, 1) != nil {
		t.Error("the retired store was admitted again")
	}
}

func TestReinstatedNodeDisplacesOnlyLaterNodes(t *testing.T) {
	_, next, _ := AdmitNode(buildDirectory(t, 3), 99, "host-1", "a")
	next = ReinstateNode(next, 1)
	requireDisplacedNodes(t, next, 4)
	requireDisplacedNodes(t, ReinstateNode(next, 4))
}

func TestMovedNodeKeepsItsIDAndDisplacesNobody(t *testing.T) {
	next := MoveNode(buildDirectory(t, 3), 1, "host-2")
	if len(next.Nodes) != 3 || next.FindNode(1).Address != "host-2" {
		t.Fatalf("nodes=%+v, expected node 1 at host-2", next.Nodes)
	}
	requireDisplacedNodes(t, next)
}

func TestRegisteredStoreCannotJoinAtAnotherAddress(t *testing.T) {
	if _, next, err := AdmitNode(buildDirectory(t, 3), 1, "host-9", "a"); !errors.Is(err, ErrStoreRegistered) || next != nil {
		t.Fatalf("error=%v, expected only ErrStoreRegistered", err)
	}
}

func TestUnknownOrChangedZoneIsRejected(t *testing.T) {
	for storeID, zone := range map[uint64]string{99: "d", 1: "b"} {
		if _, next, err := AdmitNode(buildDirectory(t, 3), storeID, "host-1", zone); err == nil || next != nil {
			t.Errorf("store_id=%d zone=%q: error=%v directory=%+v, expected only an error", storeID, zone, err, next)
		}
	}
}

func TestReturningDecommissioningNodeDisplacesItsSuccessor(t *testing.T) {
	d := buildDirectory(t, 3).MakeSuccessor()
	d.FindNode(1).State = directory.NodeDecommissioning
	_, next, _ := AdmitNode(d, 99, "host-1", "a")
	if _, err := SetNodeState(&LoadReport{Directory: next}, 1, directory.NodeActive); err == nil {
		t.Fatal("node 1 was activated, although node 4 has its address")
	}
	if next = ReinstateNode(next, 1); next == nil || next.FindNode(1).State != directory.NodeDecommissioning || ReinstateNode(next, 1) != nil {
		t.Fatalf("directory=%+v, expected one change after which node 1 is still decommissioning", next)
	}
	requireDisplacedNodes(t, next, 4)
}
