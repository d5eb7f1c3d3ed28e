package abandonment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
)

// makeReport has nodes 1, 4 and 7 of zone a down, and node 5 of zone b. Group 1 waits
// for node 1, group 2 has two replicas down, and group 3 waits for the displaced node 9.
func makeReport() *clusterstatus.Report {
	report := &clusterstatus.Report{
		AwaitedNodes: []clusterstatus.AwaitedNode{
			{NodeID: 1, Zone: "a", Address: "host:1"}, {NodeID: 3, Zone: "c", Address: "host:3", IsUp: true},
			{NodeID: 9, Zone: "a", Address: "host:7", IsDisplaced: true},
		},
		UnavailableGroups: []clusterstatus.Group{
			{GroupID: 1, RangeCount: 10, ReplicaNodeIDs: []uint32{1, 2, 3}, DownNodeIDs: []uint32{1}, AwaitedNodeIDs: []uint32{1}, UnconfirmedNodeIDs: []uint32{2}},
			{GroupID: 2, RangeCount: 20, ReplicaNodeIDs: []uint32{4, 5, 6}, DownNodeIDs: []uint32{4, 5}},
			{GroupID: 3, RangeCount: 40, ReplicaNodeIDs: []uint32{2, 6, 7}, DownNodeIDs: []uint32{7}, AwaitedNodeIDs: []uint32{9}, UnconfirmedNodeIDs: []uint32{6}},
		},
	}
	for nodeID := uint32(1); nodeID <= 7; nodeID++ {
		node := clusterstatus.Node{NodeID: nodeID, Zone: string(rune('a' + (nodeID-1)%3)), State: clusterstatus.NodeStateUp}
		switch nodeID {
		case 1, 4, 5, 7:
			node.State = clusterstatus.NodeStateUnreachable
		case 3, 6:
			node.LossSigns = []string{"log_copied"}
		}
		report.Nodes = append(report.Nodes, node)
	}
	return report
}

func TestOnlyAnAwaitedNodeThatIsDownIsSelected(t *testing.T) {
	for name, expected := range map[string]uint32{"1": 1, "host:1": 1, "9": 9, "host:7": 0, "3": 0, "4": 0, "": 0} {
		if actual, err := SelectNode(makeReport(), name); actual != expected || (err == nil) != (expected != 0) {
			t.Errorf("name=%q selects node_id=%d with error=%v, expected %d", name, actual, err, expected)
		}
	}
	for zone, expected := range map[string]string{"a": "[1 4 7 9]", "b": "[]", "c": "[]", "d": "[]"} {
		if actual, err := SelectZone(makeReport(), zone); fmt.Sprint(actual) != expected || (err == nil) != (len(actual) > 0) {
			t.Errorf("zone=%q selects node_ids=%v with error=%v, expected %s", zone, actual, err, expected)
		}
	}
}

func TestPlanNamesTheRisksOfItsGroups(t *testing.T) {
	for expected, nodeIDs := range map[string][]uint32{
		// The signs of node 3 do not concern group 1, whose replica there is confirmed.
		"resumed=1/10 survivors=[{2 b true []} {3 c false []}] has_loss_signs=false dependent=0/[] other_down=[4 5 7]":                    {1},
		"resumed=2/50 survivors=[{2 b true []} {3 c false []} {6 c true [log_copied]}] has_loss_signs=true dependent=1/[5] other_down=[]": {1, 4, 7, 9},
	} {
		p := MakePlan(makeReport(), nodeIDs)
		actual := fmt.Sprintf("resumed=%d/%d survivors=%v has_loss_signs=%t dependent=%d/%v other_down=%v",
			p.ResumedGroupCount, p.ResumedRangeCount, p.Survivors, p.HasLossSigns, p.DependentGroupCount, p.RequiredNodeIDs, p.OtherDownNodeIDs)
		if actual != expected {
			t.Errorf("node_ids=%v have plan=%q, expected %q", nodeIDs, actual, expected)
		}
	}
}

func TestPlanReportsASurvivorThatHasLostRows(t *testing.T) {
	// Group 1 has an unconfirmed replica on node 2, a confirmed one on node 3, and none on node 6.
	for nodeID, expectedDamagedCount := range map[uint32]int{2: 1, 3: 1, 6: 0} {
		report := makeReport()
		report.Nodes[nodeID-1].HasLostRows = true
		p := MakePlan(report, []uint32{1})
		if p.DamagedGroupCount != expectedDamagedCount || p.ResumedGroupCount != 1-expectedDamagedCount || p.HasLossSigns != (expectedDamagedCount > 0) {
			t.Errorf("node_id=%d has lost rows: plan=%+v, expected damaged_group_count=%d", nodeID, p, expectedDamagedCount)
		}
	}
}

func TestPlanReportsASurvivorWithTheOnlyCopyOfRows(t *testing.T) {
	report := makeReport()
	report.UnavailableGroups[0].RowSourceNodeIDs = []uint32{2}
	if p := MakePlan(report, []uint32{1}); !p.HasLossSigns || fmt.Sprint(p.Survivors) != "[{2 b true [only_copy]} {3 c false []}]" {
		t.Errorf("plan=%+v, expected the sign only_copy on node 2", p)
	}
}

func TestPlanWithARunningNodeOfAnOutdatedReleaseCallsNoNode(t *testing.T) {
	for version, isOutdated := range map[string]bool{"v0.1.0": true, "v0.1.1": true, "v0.1.1+1a2b3c4.dirty": true, "v0.1.2": true, "v0.2.0": false, "v0.2.1+c28a5b4": true, "v0.1.10": false, buildinfo.GetVersion(): false} {
		report := makeReport()
		report.Nodes[0].Version, report.Nodes[1].Version = "v0.1.1", version
		plan := MakePlan(report, []uint32{1})
		if err := plan.CheckReleases(); (err != nil) != isOutdated {
			t.Errorf("version=%s: error=%v, expected is_outdated=%t", version, err, isOutdated)
		}
		if !isOutdated {
			continue
		}
		pool := &adminclient.Pool{}
		if err := plan.Execute(t.Context(), pool); err == nil || !strings.Contains(err.Error(), "node 2 runs v0.1.1") {
			t.Errorf("version=%s: error=%v, expected a refusal that names node 2", version, err)
		}
		pool.Close()
	}
}

func TestFinalizedClusterAbandonsBesideAReleaseWithoutARollbackHorizon(t *testing.T) {
	report := makeReport()
	report.ClusterVersion, report.Nodes[1].Version = 2, "v0.2.1"
	if err := MakePlan(report, []uint32{1}).CheckReleases(); err != nil {
		t.Error(err)
	}
}
