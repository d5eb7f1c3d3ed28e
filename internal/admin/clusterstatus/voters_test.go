package clusterstatus

import (
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Node 4 replaces node 2, and only nodes 3 and 4 are up.
func TestVoterUnderRepairCountsAsADownReplicaUntilItIsRemoved(t *testing.T) {
	for expected, onNewNode := range map[string]*parakvv1.LeaderlessReplica{
		"[1 2] [Groups have two replicas down. Start node 1, 2 without emptying a disk.]": {GroupId: 1},
		"[1] []": {GroupId: 1, AppliedIndex: 9, VoterNodeIds: []uint32{1, 3, 4}},
	} {
		var samples []nodeSample
		for nodeID, replica := range map[uint32]*parakvv1.LeaderlessReplica{3: {GroupId: 1, AppliedIndex: 5, VoterNodeIds: []uint32{1, 2, 3}}, 4: onNewNode} {
			samples = append(samples, nodeSample{member: &parakvv1.NodeAddress{NodeId: nodeID}, response: &parakvv1.SampleNodeResponse{
				Status: &parakvv1.GetNodeStatusResponse{Initialized: true, NodeId: nodeID}, LeaderlessReplicas: []*parakvv1.LeaderlessReplica{replica},
			}})
		}
		report := buildReport(&parakvv1.GetClusterResponse{}, samples, 0)
		report.addGroups([]*parakvv1.GroupDescription{{GroupId: 1, RangeCount: 1, ReplicaNodeIds: []uint32{1, 3, 4}}})
		if actual := fmt.Sprint(report.UnavailableGroups[0].DownNodeIDs, report.Actions); actual != expected {
			t.Errorf("down_node_ids and actions are %q, expected %q", actual, expected)
		}
	}
}

func TestDegradedGroupWithoutRangesIsAProblem(t *testing.T) {
	report := buildReport(&parakvv1.GetClusterResponse{}, nil, 0)
	report.addGroups([]*parakvv1.GroupDescription{{GroupId: 1}})
	if len(report.Problems) != 1 {
		t.Fatalf("problems=%q, expected one", report.Problems)
	}
}
