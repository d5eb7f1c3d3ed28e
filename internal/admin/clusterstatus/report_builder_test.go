package clusterstatus

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestGroupThatCannotCommitOrHasLostCommitsIsAProblem(t *testing.T) {
	groupIDs := []uint32{1}
	for expected, response := range map[string]*parakvv1.SampleNodeResponse{
		"":                          {LeasedGroupIds: groupIDs},
		"1 of 1 ranges unavailable": {LeasedGroupIds: groupIDs, StalledGroupIds: groupIDs},
		"leaders lack entries that are committed on node 1": {LeasedGroupIds: groupIDs, ContradictedGroupIds: groupIDs},
		"1 of 1 ranges unavailable; restarted replicas wait for node 3": {
			WaitingReplicas: []*parakvv1.WaitingReplica{{GroupId: 1, AwaitedNodeIds: []uint32{3}}},
		},
	} {
		response.Status, response.PlacementState = &parakvv1.GetNodeStatusResponse{Initialized: true, NodeId: 1}, parakvv1.NodeState_NODE_STATE_ACTIVE
		report := buildReport(&parakvv1.GetClusterResponse{}, []nodeSample{{member: &parakvv1.NodeAddress{NodeId: 1}, response: response}}, 0)
		report.addGroups([]*parakvv1.GroupDescription{{GroupId: 1, RangeCount: 1, ReplicaNodeIds: []uint32{1, 2, 3}}})
		if actual := strings.Join(report.Problems, "; "); actual != expected {
			t.Errorf("problems=%q, expected %q", actual, expected)
		}
	}
}

// Node 1 waits for nodes 2 and 3, and node 3 is down.
func TestRunningNodeIsNamedAsAwaitedOnlyIfTheReplicaCannotReachIt(t *testing.T) {
	const startAction = "Start node 3, at host:3 in zone \"c\", with its disk. If that is lost, run `parakv node abandon 3 --dry-run`."
	for isSuspected, expected := range map[bool]string{
		false: "[3] " + startAction,
		true:  "[2 3] Node 2 is running, but the replicas that wait for it cannot reach it at host:2. Check the network between the zones. " + startAction,
	} {
		samples := []nodeSample{{}, {}, {err: errors.New("connection refused")}}
		for index := range samples {
			samples[index].member = &parakvv1.NodeAddress{NodeId: uint32(index + 1)}
			samples[index].response = &parakvv1.SampleNodeResponse{Status: &parakvv1.GetNodeStatusResponse{Initialized: true, NodeId: uint32(index + 1)}}
		}
		samples[0].response.WaitingReplicas = []*parakvv1.WaitingReplica{{GroupId: 1, AwaitedNodeIds: []uint32{2, 3}}}
		samples[0].response.AwaitedNodes = []*parakvv1.AwaitedNode{
			{NodeId: 2, Address: "host:2", Zone: "b", IsSuspected: isSuspected}, {NodeId: 3, Address: "host:3", Zone: "c", IsSuspected: true},
		}
		report := buildReport(&parakvv1.GetClusterResponse{}, samples, 0)
		report.addGroups([]*parakvv1.GroupDescription{{GroupId: 1, RangeCount: 1, ReplicaNodeIds: []uint32{1, 2, 3}}})
		if actual := fmt.Sprint(report.AwaitedNodeIDs, " ", strings.Join(report.Actions, " ")); actual != expected {
			t.Errorf("is_suspected=%t gives %q, expected %q", isSuspected, actual, expected)
		}
	}
}

// Otherwise `node abandon` would refuse the call for which node 2 waits.
func TestNodeThatAwaitsAcceptanceIsNoMissingVoter(t *testing.T) {
	var samples []nodeSample
	for nodeID := uint32(1); nodeID <= 2; nodeID++ {
		response := &parakvv1.SampleNodeResponse{Status: &parakvv1.GetNodeStatusResponse{Initialized: true, NodeId: nodeID}, IsAwaitingAcceptance: nodeID == 2}
		samples = append(samples, nodeSample{member: &parakvv1.NodeAddress{NodeId: nodeID}, response: response})
	}
	samples[0].response.WaitingReplicas = []*parakvv1.WaitingReplica{{GroupId: 1, AwaitedNodeIds: []uint32{2, 3}}}
	samples[0].response.AwaitedNodes = []*parakvv1.AwaitedNode{{NodeId: 2, IsSuspected: true}, {NodeId: 3, IsSuspected: true}}
	report := buildReport(&parakvv1.GetClusterResponse{}, samples, 0)
	report.addGroups([]*parakvv1.GroupDescription{{GroupId: 1, RangeCount: 1, ReplicaNodeIds: []uint32{1, 2, 3}}})
	if actual := fmt.Sprint(report.AwaitedNodeIDs); actual != "[3]" {
		t.Errorf("awaited_node_ids=%s, expected [3]", actual)
	}
}
