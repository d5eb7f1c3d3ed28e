package placement

import "testing"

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
