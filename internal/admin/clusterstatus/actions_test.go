package clusterstatus

import (
	"slices"
	"testing"
)

func TestWaitForAnAbandonedNodeAsksToRepeatTheCommand(t *testing.T) {
	builder := &reportBuilder{Report: Report{AwaitedNodes: []AwaitedNode{{NodeID: 3, Zone: "c"}}}, abandonedNodeIDs: map[uint32]bool{3: true}}
	builder.addActions(nil)
	expected := []string{"Replicas wait for the abandoned node 3 until the command is repeated. Before you start another node, run `parakv node abandon 3 --dry-run`."}
	if !slices.Equal(builder.Actions, expected) {
		t.Errorf("actions=%q, expected %q", builder.Actions, expected)
	}
}

func TestTwoUnconfirmedReplicasWithLossSignsAskForAnAbandonment(t *testing.T) {
	for expectedCount, signs := range [][]string{nil, {"log_copied"}} {
		builder := &reportBuilder{Report: Report{
			Nodes:             []Node{{NodeID: 1, LossSigns: []string{"log_changed"}}, {NodeID: 2, LossSigns: signs}},
			UnavailableGroups: []Group{{UnconfirmedNodeIDs: []uint32{1, 2}}},
		}}
		if builder.addActions(nil); len(builder.Actions) != expectedCount {
			t.Errorf("actions=%q, expected action_count=%d", builder.Actions, expectedCount)
		}
	}
}
