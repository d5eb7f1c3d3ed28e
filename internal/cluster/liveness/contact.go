package liveness

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A contact is a peer that responds to this node, and so knows how far its log reaches. A
// silent peer misses entries only in the groups that have a majority without it. It
// therefore remains a contact, except for the groups whose third voter responds meanwhile.

// contactTimeout is how long a node may run with one other zone before it is separated
// from a silent contact in the third. Nodes that stop within it count as stopped together.
const contactTimeout = 400 * time.Millisecond

// Separation records that this node has run with Third while Contact was silent.
type Separation struct{ Contact, Third kv.NodeID }

// contactState is persisted in State, and belongs to the control loop.
type contactState struct {
	isContact bool
	// thirdNodes has the Third of each Separation from the peer.
	thirdNodes []kv.NodeID
}

func (t *Tracker) restoreContacts(persisted *State) {
	t.initialState = persisted
	for _, node := range persisted.Contacts {
		t.getOrCreatePeer(node).isContact = true
	}
	for _, separation := range persisted.Separations {
		p := t.getOrCreatePeer(separation.Contact)
		p.thirdNodes = append(p.thirdNodes, separation.Third)
	}
}

// observeContact takes the send time of a heartbeat to which p has replied. The reply proves only that
// p knows this node's log as of sentAt, because it may have waited in the network or in a socket.
func (t *Tracker) observeContact(p *peer, sentAt, now time.Duration) {
	p.silentSince = max(p.silentSince, sentAt+heartbeatInterval)
	if now-sentAt < contactTimeout {
		t.addContact(p)
	}
}

// addContact does nothing while a replica may lack committed entries. Otherwise a second
// restart would let p vouch for a disk that nobody has checked, or this node for that of p.
func (t *Tracker) addContact(p *peer) {
	if (!p.isContact || len(p.thirdNodes) > 0) && p.replicaCount.Load() > 0 && t.restartingReplicaCount.Load() == 0 {
		p.contactState = contactState{isContact: true}
		t.config.Persist(t.GetState())
	}
}

// dropContacts follows the proof of a rollback, after which no peer may vouch for this node's log.
func (t *Tracker) dropContacts() {
	t.hasDroppedContacts.Store(true)
	for p := range t.iteratePeers() {
		p.contactState = contactState{}
	}
	t.config.Persist(t.GetState())
}

// separateSilentContacts records the peers without which this node may be committing entries.
func (t *Tracker) separateSilentContacts(now time.Duration) {
	hasChanged := false
	for p := range t.iteratePeers() {
		switch {
		case !p.isContact:
		case p.replicaCount.Load() == 0:
			p.contactState, hasChanged = contactState{}, true
		case p.silentSince == 0: // The contact is from the previous run.
			p.silentSince = now
		case now-p.silentSince >= contactTimeout:
			hasChanged = t.addThirdNodes(p, p.silentSince+contactTimeout) || hasChanged
		}
	}
	if hasChanged {
		t.config.Persist(t.GetState())
	}
}

// addThirdNodes uses the arrival of their replies, which is the latest time at which they may have been running.
func (t *Tracker) addThirdNodes(silent *peer, since time.Duration) (hasAdded bool) {
	ownZone, silentNode := t.directory.FindNode(t.config.NodeID).Zone, t.directory.FindNode(silent.id)
	for p := range t.iteratePeers() {
		if p.repliedAt < since || p.replicaCount.Load() == 0 || slices.Contains(silent.thirdNodes, p.id) {
			continue
		}
		if node := t.directory.FindNode(p.id); node != nil && node.Zone != ownZone && (silentNode == nil || node.Zone != silentNode.Zone) {
			silent.thirdNodes, hasAdded = append(silent.thirdNodes, p.id), true
		}
	}
	return hasAdded
}

// WasLastContact reports whether node missed nothing of a group with the given voters, until
// this node's previous run stopped. It is safe for any goroutine after Start.
func (t *Tracker) WasLastContact(node kv.NodeID, voters []kv.ReplicaID) bool {
	return !t.hasDroppedContacts.Load() && slices.Contains(t.initialState.Contacts, node) && !slices.ContainsFunc(voters, func(voter kv.ReplicaID) bool {
		return slices.Contains(t.initialState.Separations, Separation{Contact: node, Third: voter.Node()})
	})
}

// CountRestartingReplica adds delta to the number of local replicas that have not compared their
// logs with their peers' since the start. It is safe for any goroutine, also before Start.
func (t *Tracker) CountRestartingReplica(delta int32) { t.restartingReplicaCount.Add(delta) }
