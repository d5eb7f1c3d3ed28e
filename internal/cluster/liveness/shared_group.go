package liveness

import "github.com/lemonfield-pay/parakv/internal/base/kv"

// SharesGroup reports whether a local replica has a peer on node, so that IsSuspected needs no Watch.
func (t *Tracker) SharesGroup(node kv.NodeID) bool {
	return t.getOrCreatePeer(node).replicaCount.Load() > 0
}
