package clusterstatus

import (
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
