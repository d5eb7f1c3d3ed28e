package clusterstatus

import (
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// addVersions names the nodes that their peers refuse, because their binary lacks the cluster's
// version. A release from before cluster versions reports zero.
func (b *reportBuilder) addVersions(responses []*parakvv1.SampleNodeResponse) {
	for _, response := range responses {
		b.ClusterVersion = max(b.ClusterVersion, response.ActiveClusterVersion)
	}
	var nodeIDs []uint32
	for _, response := range responses {
		if response.MaxClusterVersion < b.ClusterVersion {
			nodeIDs = MergeNodeIDs(nodeIDs, response.Status.NodeId)
		}
	}
	if len(nodeIDs) > 0 {
		b.Problems = append(b.Problems, fmt.Sprintf("version mismatch: the release of node %s lacks cluster version %d", FormatNodeIDs(nodeIDs), b.ClusterVersion))
	}
}
