package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// abandonmentPrefix precedes the ID of each abandoned node in the store's metadata. The
// directory records them only later, because the system group may be waiting too.
const abandonmentPrefix = "node/abandoned/"

// ErrAbandoned reports that the cluster rejects the node. Its data directory may hold
// the only copy of acknowledged commits.
var ErrAbandoned = errors.New("an operator has abandoned the node")

// PrepareAbandonment checks that node id is not in contact, and drops its messages
// until AbandonNode follows or the preparation expires. It calls done on a loop.
func (n *Node) PrepareAbandonment(id kv.NodeID, done func(error)) {
	c := n.control
	c.post(func() {
		err := c.checkAbandonedNodeID(id)
		if err == nil {
			err = n.liveness.PrepareAbandonment(id, c.context.Now)
		}
		done(err)
	})
}

// AbandonNode makes the cluster reject node id permanently, and its restarted replicas stop
// waiting for it, although it may hold the only copy of a commit. It calls done on a loop,
// once the abandonment is durable on this node.
func (n *Node) AbandonNode(id kv.NodeID, done func(error)) {
	c := n.control
	c.post(func() {
		if err := c.checkAbandonedNodeID(id); err != nil {
			done(err)
			return
		}
		n.addAbandonment(id)
		n.liveness.WatchAll(c.context.Now)
		n.liveness.AcceptDiscontinuity(id)
		state := n.liveness.GetState()
		c.persistLiveness(state, func() {
			n.liveness.ConfirmDurable(state, c.context.Now)
			c.storeAbandonment(id, func() { done(nil) })
		})
	})
}

// addAbandonment reports whether the abandonment is new.
func (n *Node) addAbandonment(id kv.NodeID) bool {
	isNew := n.liveness.AddAbandonment(id)
	if isNew {
		abandoned := n.liveness.ListAbandonedNodes()
		n.abandonedNodes.Store(&abandoned)
		n.updateClockOffset(n.GetDirectory())
	}
	return isNew
}

// listAbandonedNodes is liveness.Tracker.ListAbandonedNodes for any goroutine.
func (n *Node) listAbandonedNodes() []kv.NodeID {
	if abandoned := n.abandonedNodes.Load(); abandoned != nil {
		return *abandoned
	}
	return nil
}

// HasUnrecordedAbandonment reports whether the node knows of an abandonment that d lacks. Any goroutine may call it.
func (n *Node) HasUnrecordedAbandonment(d *directory.Directory) bool {
	return slices.ContainsFunc(n.listAbandonedNodes(), func(id kv.NodeID) bool { return !d.HasAbandonedNode(id) })
}

// hasMissedAbandonment reports whether the sender of header, which is nil for the node itself, knows more abandonments.
func (n *Node) hasMissedAbandonment(header *wire.FrameHeader) bool {
	return header != nil && header.AbandonedNodeCount > uint64(len(n.listAbandonedNodes()))
}

func (c *controlLoop) checkAbandonedNodeID(id kv.NodeID) error {
	switch {
	case c.context.Directory.FindNode(id) == nil:
		return fmt.Errorf("node_id=%d does not exist", id)
	case id == c.node.id:
		return fmt.Errorf("node_id=%d is running", id)
	}
	return nil
}

func (c *controlLoop) storeAbandonment(id kv.NodeID, done func()) {
	c.context.Logger.Warn("an operator has abandoned a node; it is rejected, and commits that only it holds are lost", "abandoned_node_id", id)
	c.session.PutMetadata(binary.BigEndian.AppendUint32([]byte(abandonmentPrefix), uint32(id)), nil)
	c.session.Commit()
	c.taskLoop.RunDiskTask(c.node.config.Store.Flush, func() {
		c.node.liveness.ConfirmAbandonment(id)
		c.hasLivenessChanged = true
		done()
	})
}

// PersistAbandonmentTime stores the directory's time of the latest abandonment in the store's horizons, which are
// all that ends a feed or a read of v0.1.1 at a converted time. It calls done on a loop.
func (n *Node) PersistAbandonmentTime(done func(struct{})) {
	d, store := n.GetDirectory(), n.config.Store
	store.ExpireChanges(d.GetAbandonmentTime())
	store.ExpireHistory(d.GetRollbackHorizon())
	n.control.post(func() {
		n.control.taskLoop.RunDiskTask(store.PersistHorizons, func() { done(struct{}{}) })
	})
}

func (n *Node) restoreAbandonments() error {
	return n.config.Store.ScanMetadata([]byte(abandonmentPrefix), func(key, _ []byte) error {
		id := kv.NodeID(binary.BigEndian.Uint32(key[len(abandonmentPrefix):]))
		n.addAbandonment(id)
		n.liveness.ConfirmAbandonment(id)
		return nil
	})
}

// admitEnvelope reports whether the control loop is to handle envelope. It adopts the sender's
// abandonments first, so that an abandoned node never acts on the rest of the message.
func (c *controlLoop) admitEnvelope(envelope *wire.Envelope) bool {
	tracker := c.node.liveness
	if tracker.IsFenced(envelope.From) {
		_, isHeartbeat := envelope.Body.(*wire.Heartbeat)
		if abandoned := tracker.ListAbandonedNodes(); isHeartbeat && slices.Contains(abandoned, envelope.From) {
			c.send(envelope.From, wire.Envelope{Body: &wire.HeartbeatReply{AbandonedNodes: abandoned}})
		}
		return false
	}
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		c.adoptAbandonments(envelope.From, body.AbandonedNodes)
	case *wire.HeartbeatReply:
		c.adoptAbandonments(envelope.From, body.AbandonedNodes)
	}
	return !c.node.isProcessingDisabled.Load()
}

func (c *controlLoop) adoptAbandonments(from kv.NodeID, abandoned []kv.NodeID) {
	if slices.Contains(abandoned, c.node.id) {
		c.node.reportDataLoss(fmt.Errorf("node_id=%d is rejected by node_id=%d: %w", c.node.id, from, ErrAbandoned))
		return
	}
	for _, id := range abandoned {
		if c.checkAbandonedNodeID(id) == nil && c.node.addAbandonment(id) {
			c.storeAbandonment(id, func() {})
		}
	}
}
