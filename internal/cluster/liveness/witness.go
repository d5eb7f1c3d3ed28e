package liveness

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// contactTimeout is how long a node may run with one other zone before it drops a
// silent witness in the third. Nodes that stop within it count as stopped together.
const contactTimeout = 400 * time.Millisecond

// witnessState says whether a peer is in contact with this node, and so knows how far its log reaches.
type witnessState struct {
	// isWitness is persisted in State, and belongs to the control loop.
	isWitness bool
	// wasWitness is the value of isWitness when this run began.
	wasWitness atomic.Bool
}

func (t *Tracker) restoreWitnesses(persisted *State) {
	for _, node := range persisted.Witnesses {
		p := t.getOrCreatePeer(node)
		p.isWitness = true
		p.wasWitness.Store(true)
	}
}

// addWitness does nothing while a replica is unconfirmed. Otherwise a second restart
// would let p vouch for a disk that nobody has checked.
func (t *Tracker) addWitness(p *peer) {
	if !p.isWitness && p.replicaCount.Load() > 0 && t.unconfirmedReplicaCount.Load() == 0 {
		p.isWitness = true
		t.config.Persist(t.GetState())
	}
}

// dropSilentWitnesses drops the peers without which this node may be committing entries.
// A node that reaches no other zone commits none, so it keeps its witnesses.
func (t *Tracker) dropSilentWitnesses(now time.Duration) {
	hasChanged := false
	for p := range t.iteratePeers() {
		isSilent := p.awaitingResponseSince != 0 && now-p.awaitingResponseSince >= contactTimeout
		if p.isWitness && (p.replicaCount.Load() == 0 || (isSilent && t.hasReplyFromThirdZone(p, p.awaitingResponseSince+contactTimeout))) {
			p.isWitness, hasChanged = false, true
		}
	}
	if hasChanged {
		t.config.Persist(t.GetState())
	}
}

func (t *Tracker) hasReplyFromThirdZone(silent *peer, since time.Duration) bool {
	ownZone, silentNode := t.directory.FindNode(t.config.NodeID).Zone, t.directory.FindNode(silent.id)
	for p := range t.iteratePeers() {
		node := t.directory.FindNode(p.id)
		if p.repliedAt >= since && p.replicaCount.Load() > 0 && node != nil && node.Zone != ownZone && (silentNode == nil || node.Zone != silentNode.Zone) {
			return true
		}
	}
	return false
}

// WasWitness reports whether node was in contact with this node until its previous
// run stopped. It is safe for any goroutine.
func (t *Tracker) WasWitness(node kv.NodeID) bool { return t.getOrCreatePeer(node).wasWitness.Load() }

// CountUnconfirmedReplica adds delta to the number of local replicas that may lack
// entries which they acknowledged. It is safe for any goroutine, also before Start.
func (t *Tracker) CountUnconfirmedReplica(delta int32) { t.unconfirmedReplicaCount.Add(delta) }
