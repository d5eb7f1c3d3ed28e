package server

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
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
