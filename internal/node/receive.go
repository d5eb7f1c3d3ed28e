package node

import (
	"bytes"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// ReceiveFrame passes the messages of a frame to their loops. frame is valid only during the call.
func (n *Node) ReceiveFrame(from kv.NodeID, frame []byte) error {
	if from == 0 || from > hlc.MaxNodeID {
		return fmt.Errorf("frame from node_id=%d, which is out of range", from)
	}
	buffer := n.receiveBuffers.Get().(*[]wire.Envelope)
	header, envelopes, err := wire.DecodeFrame(from, bytes.Clone(frame), *buffer)
	if err == nil {
		n.liveness.ObserveFrame(from, header, len(envelopes) > 0 && n.findLoop(&envelopes[0]) != n.control.loop)
		n.distributeEnvelopes(envelopes, &header)
	}
	clear(envelopes)
	*buffer = envelopes[:0]
	n.receiveBuffers.Put(buffer)
	return err
}

// distributeEnvelopes queues envelopes with one lock acquisition per loop. header is
// nil for the node's own messages.
func (n *Node) distributeEnvelopes(envelopes []wire.Envelope, header *wire.FrameHeader) {
	var buffer [256]*loop
	targets := buffer[:0]
	for index := range envelopes {
		targets = append(targets, n.findLoop(&envelopes[index]))
	}
	for first, l := range targets {
		if l == nil {
			continue
		}
		l.mutex.Lock()
		// A shard must get no message of a peer's previous run after one of its next run, so
		// the check needs the mutex. The control loop tells the sender that it is superseded.
		if header != nil && l != n.control.loop && n.liveness.IsSuperseded(envelopes[first].From, header) {
			l.mutex.Unlock()
			continue
		}
		for index := first; index < len(targets); index++ {
			if targets[index] == l {
				l.inbox.envelopes, targets[index] = append(l.inbox.envelopes, envelopes[index]), nil
			}
		}
		l.unlockAndWake()
	}
}

// findLoop returns the loop that handles the envelope, or nil if it is misaddressed.
func (n *Node) findLoop(envelope *wire.Envelope) *loop {
	if int(envelope.Group) >= len(n.GetDirectory().Groups) || envelope.Origin > hlc.MaxNodeID {
		return nil
	}
	switch kind := envelope.Body.GetKind(); {
	case kind.IsForReplica() || (kind.IsResponse() && n.isRelayed(envelope)):
		return n.getShard(envelope.Group).loop
	case kind.IsResponse():
		if index := envelope.CallID.GetLoop(); index < len(n.loops) {
			return n.loops[index]
		}
		return nil
	case kind == wire.KindPush:
		return n.getCoordinatorShard(envelope.Body.(*wire.Push).ID.Nonce).loop
	default:
		return n.control.loop
	}
}

func (n *Node) isRelayed(response *wire.Envelope) bool {
	return response.Origin != 0 && response.Origin != n.id
}

// ReportConnectionLost reports that frames to peer may have been lost.
func (n *Node) ReportConnectionLost(peer kv.NodeID) {
	n.control.post(func() {
		n.liveness.ReportConnectionLost(peer, n.control.context.Now)
		n.control.router.ResendTo(peer)
		for _, s := range n.shards {
			s.post(func() {
				s.router.ResendTo(peer)
				s.host.ReportUnreachable(peer)
			})
		}
	})
}
