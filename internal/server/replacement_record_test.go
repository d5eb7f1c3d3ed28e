package server

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestOnlyAnIntactPeerAllowsTheRemovalOfAQuarantine(t *testing.T) {
	type sample = parakvv1.SampleNodeResponse
	for name, changeSample := range map[string]func(*sample){
		"intact":          func(*sample) {},
		"another cluster": func(s *sample) { s.Status.ClusterId++ },
		"another node":    func(s *sample) { s.Status.NodeId++ },
		"log-only":        func(s *sample) { s.Status.HasLostRows = true },
		"catching up":     func(s *sample) { s.IsCatchingUp = true },
		"stalled":         func(s *sample) { s.IsStalled = true },
		"outdated":        func(s *sample) { s.IsAwaitingAcceptance = true },
		"contradicted":    func(s *sample) { s.ContradictedGroupIds = []uint32{1} },
	} {
		peer := &sample{Status: &parakvv1.GetNodeStatusResponse{ClusterId: 7, NodeId: 2}}
		changeSample(peer)
		if err := (replacementRecord{ClusterID: 7}).checkSample(peer, 2); (err == nil) != (name == "intact") {
			t.Errorf("peer=%q: error=%v", name, err)
		}
	}
}
