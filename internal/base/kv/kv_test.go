package kv

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestReplicaIDNamesItsNodeAndDiffersByVersion(t *testing.T) {
	for _, node := range []NodeID{1, hlc.MaxNodeID} {
		if first, second := MakeReplicaID(node, 1), MakeReplicaID(node, 2); first == second || first.Node() != node || second.Node() != node {
			t.Errorf("node=%d has replica IDs %d and %d on nodes %d and %d", node, first, second, first.Node(), second.Node())
		}
	}
}
