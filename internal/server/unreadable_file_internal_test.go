package server

import (
	"errors"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestOnlyAnIntactClusterAllowsTheQuarantineOfAnUnreadableFile(t *testing.T) {
	type report = clusterstatus.Report
	for name, changeReport := range map[string]func(*report){
		"intact":            func(*report) {},
		"other cluster":     func(r *report) { r.ClusterID = "0000000000000002" },
		"unavailable group": func(r *report) { r.UnavailableGroups = make([]clusterstatus.Group, 1) },
		"differing group":   func(r *report) { r.Verification.DifferingGroupIDs = []uint32{1} },
		"abandoned node":    func(r *report) { r.Nodes[0].IsAbandoned = true },
		"unreachable peer":  func(r *report) { r.Nodes[1].State = clusterstatus.NodeStateUnreachable },
		"log-only peer":     func(r *report) { r.Nodes[1].HasLostRows = true },
		"lagging peer":      func(r *report) { r.Nodes[1].IsCatchingUp = true },
		"stalled peer":      func(r *report) { r.Nodes[1].IsStalled = true },
		"draining peer":     func(r *report) { r.Nodes[1].Transition = "draining" },
	} {
		changed := &report{ClusterID: "0000000000000001", Nodes: []clusterstatus.Node{
			{Address: "own", State: clusterstatus.NodeStateWaiting}, {Address: "peer", State: clusterstatus.NodeStateUp},
		}}
		changeReport(changed)
		if err := checkReportWithoutNode(changed, 1, "own"); (err == nil) != (name == "intact") {
			t.Errorf("%s: error=%v", name, err)
		}
	}
}

func TestOnlyAnUnavailableGroupOfTheNodeNeedsItsVote(t *testing.T) {
	for name, test := range map[string]struct {
		groups   []clusterstatus.Group
		expected bool
	}{
		"no unavailable group": {},
		"other group":          {groups: []clusterstatus.Group{{ReplicaNodeIDs: []uint32{2, 3, 4}, DownNodeIDs: []uint32{2, 4}}}},
		"no running peer":      {groups: []clusterstatus.Group{{ReplicaNodeIDs: []uint32{1, 2, 3}, DownNodeIDs: []uint32{1, 2, 3}}}},
		"one running peer":     {groups: []clusterstatus.Group{{ReplicaNodeIDs: []uint32{1, 2, 3}, DownNodeIDs: []uint32{1, 2}}}, expected: true},
	} {
		report := &clusterstatus.Report{ClusterID: "0000000000000001", UnavailableGroups: test.groups, Nodes: []clusterstatus.Node{
			{NodeID: 1, Address: "own"}, {NodeID: 2, Address: "peer", State: clusterstatus.NodeStateUnreachable},
		}}
		for index := range test.groups {
			test.groups[index].HasLeaderlessReplica = true
		}
		if isNeeded := isVoteNeeded(slices.Repeat([]*clusterstatus.Report{report}, leaderlessSampleCount), 1, "own"); isNeeded != test.expected {
			t.Errorf("%s: is_needed=%t, expected %t", name, isNeeded, test.expected)
		}
	}
}

func TestOnlyAGroupThatStaysLeaderlessNeedsTheVote(t *testing.T) {
	// Each element is the ID of the leaderless group in one report, or zero. No report has the lease of either group.
	for name, test := range map[string]struct {
		groupIDs []uint32
		expected bool
	}{
		"leader behind a failed link": {groupIDs: []uint32{0, 0, 0, 0}},
		"one lease transfer":          {groupIDs: []uint32{1}},
		"transfers of two groups":     {groupIDs: []uint32{1, 2, 1, 2, 1, 2, 1, 2}},
		"repeated transfers":          {groupIDs: []uint32{1, 1, 0, 1, 1}},
		"lost majority":               {groupIDs: []uint32{0, 1, 1, 1, 1}, expected: true},
	} {
		var reports []*clusterstatus.Report
		for _, leaderlessID := range test.groupIDs {
			report := &clusterstatus.Report{ClusterID: "0000000000000001", Nodes: []clusterstatus.Node{{NodeID: 1, Address: "own"}}}
			for _, id := range []uint32{1, 2} {
				report.UnavailableGroups = append(report.UnavailableGroups, clusterstatus.Group{
					GroupID: id, ReplicaNodeIDs: []uint32{1, 2, 3}, DownNodeIDs: []uint32{1, 3}, HasLeaderlessReplica: id == leaderlessID,
				})
			}
			reports = append(reports, report)
		}
		if isNeeded := isVoteNeeded(reports, 1, "own"); isNeeded != test.expected {
			t.Errorf("%s: is_needed=%t, expected %t", name, isNeeded, test.expected)
		}
	}
}

func TestNodeAtANewAddressFindsAGroupThatNeedsItsVote(t *testing.T) {
	report := &clusterstatus.Report{
		ClusterID: "0000000000000001", Nodes: []clusterstatus.Node{{NodeID: 1, Address: "former"}},
		UnavailableGroups: []clusterstatus.Group{{ReplicaNodeIDs: []uint32{1, 2, 3}, DownNodeIDs: []uint32{1, 3}, HasLeaderlessReplica: true}},
	}
	reports := slices.Repeat([]*clusterstatus.Report{report}, leaderlessSampleCount)
	if !isVoteNeeded(reports, 1, "former") {
		t.Fatal("the group does not need the vote of the node at its former address")
	}
	var violation error
	if !isVoteNeeded(reports, 1, "new") {
		violation = errors.New("the node does not find itself in the report, and withholds its vote")
	}
	testcheck.ExpectFailure(t, "A node at a new address with read errors withholds a needed vote", violation)
}

func TestDestinationOfAMoveInTheSameZoneNeedsNoVote(t *testing.T) {
	for zone, expected := range map[string]bool{"a": false, "b": true} {
		report := &clusterstatus.Report{
			ClusterID: "0000000000000001", Nodes: []clusterstatus.Node{{NodeID: 1, Address: "own", Zone: "a"}, {NodeID: 4, Zone: zone}},
			UnavailableGroups: []clusterstatus.Group{{ReplicaNodeIDs: []uint32{1, 2, 3, 4}, DownNodeIDs: []uint32{1, 2, 3}, HasLeaderlessReplica: true}},
		}
		if isNeeded := isVoteNeeded(slices.Repeat([]*clusterstatus.Report{report}, leaderlessSampleCount), 1, "own"); isNeeded != expected {
			t.Errorf("is_needed=%t beside a running replica in zone=%s, expected %t", isNeeded, zone, expected)
		}
	}
}
