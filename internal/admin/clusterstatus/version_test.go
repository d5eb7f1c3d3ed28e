package clusterstatus

import (
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestOnlyAReleaseBelowTheActiveVersionIsAMismatch(t *testing.T) {
	for activeVersion, expected := range map[uint32][]string{1: {}, 2: {"version mismatch: the release of node 2 lacks cluster version 2"}} {
		var samples []nodeSample
		for index, response := range []*parakvv1.SampleNodeResponse{
			{ActiveClusterVersion: activeVersion, MaxClusterVersion: 2}, {ActiveClusterVersion: 1, MaxClusterVersion: 1}, {ActiveClusterVersion: 1, MaxClusterVersion: 2},
		} {
			response.Status = &parakvv1.GetNodeStatusResponse{Initialized: true, ClusterId: 7, NodeId: uint32(index + 1)}
			samples = append(samples, nodeSample{member: &parakvv1.NodeAddress{NodeId: response.Status.NodeId}, response: response})
		}
		report := buildReport(&parakvv1.GetClusterResponse{ClusterId: 7}, samples, 0)
		if !slices.Equal(report.Problems, expected) || report.ClusterVersion != activeVersion {
			t.Errorf("problems=%q cluster_version=%d, expected %q and %d", report.Problems, report.ClusterVersion, expected, activeVersion)
		}
	}
}
