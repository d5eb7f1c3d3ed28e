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
