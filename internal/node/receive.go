package node

import (
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// ReceiveFrame passes the messages of a frame to their loops. frame is valid only during the call.
// unreadTime is how long ago the frame arrived. It affects only traces.
func (n *Node) ReceiveFrame(from kv.NodeID, frame []byte, unreadTime time.Duration) error {
	if from == 0 || from > hlc.MaxNodeID {
		return fmt.Errorf("frame from node_id=%d, which is out of range", from)
	}
	header, encoded, err := wire.DecodeFrameHeader(frame)
	if err != nil {
		return err
	}
	if n.GetDirectory().DivergesFrom(header.DirectoryVersion, header.HistoryID) {
		return n.receiveDivergentFrame(from, header, encoded)
	}
	hasData, isClockProbe := false, false
	if first := (wire.Envelope{}); len(encoded) > 0 {
		kind, _, _, err := first.DecodeAddress(encoded)
		if err != nil {
			return err
		}
		hasData = n.findLoop(&first, kind) != n.control.loop
		isClockProbe = kind == wire.KindClockProbe
	}
	// A periodic clock probe, like a heartbeat, is no sign that responses are queued behind other data.
	n.liveness.ObserveFrame(from, header, hasData && !isClockProbe)
	delivery := tracing.Delivery{BatchAt: header.BatchAt, SentAt: header.SentAt, ArrivedAt: tracing.MakeInstant(n.environment.ReadMonotonic() - unreadTime)}
	if hasData && hasMissedRestoreChange(n.deferredFrames.directory.Load(), &header) {
		return n.deferFrame(from, header, delivery, encoded)
	}
	return n.distributeEnvelopes(from, &header, delivery, encoded)
}

// envelopeRun is consecutive envelopes for one loop.
type envelopeRun struct {
	target  *loop
	encoded []byte
}

// distributeEnvelopes copies the envelopes to their loops. It locks a loop once for many runs, because
// the groups in a frame alternate between the loops. header is nil for the node's own messages.
func (n *Node) distributeEnvelopes(from kv.NodeID, header *wire.FrameHeader, delivery tracing.Delivery, encoded []byte) error {
	var buffer [32]envelopeRun
	var envelope wire.Envelope
	runs := buffer[:0]
	for len(encoded) > 0 {
		kind, _, byteCount, err := envelope.DecodeAddress(encoded)
		if err != nil {
			return err
		}
		if header != nil && !n.control.taskLoop.Marker.AdmitVersion(envelope.Version) {
			return n.checkMessageVersion(envelope.Version)
		}
		target := n.findLoop(&envelope, kind)
		// A node that has missed an abandonment would accept a read at the timestamp of a lost commit.
		if (kind.IsForReplica() || kind == wire.KindReadResult || kind == wire.KindScanResult) && n.hasMissedAbandonment(header) {
			target = nil
		}
		switch last := len(runs) - 1; {
		case last >= 0 && runs[last].target == target:
			runs[last].encoded = runs[last].encoded[:len(runs[last].encoded)+byteCount]
		case len(runs) == len(buffer):
			postRuns(from, header, delivery, runs)
			runs = append(runs[:0], envelopeRun{target, encoded[:byteCount]})
		default:
			runs = append(runs, envelopeRun{target, encoded[:byteCount]})
		}
		encoded = encoded[byteCount:]
	}
	postRuns(from, header, delivery, runs)
	return nil
}

// postRuns drops the runs without a target.
func postRuns(from kv.NodeID, header *wire.FrameHeader, delivery tracing.Delivery, runs []envelopeRun) {
	for index := range runs {
		if target := runs[index].target; target != nil {
			target.postEnvelopes(from, header, delivery, runs[index:])
		}
	}
}

// findLoop returns the loop that handles the envelope, or nil if it is misaddressed.
func (n *Node) findLoop(envelope *wire.Envelope, kind wire.Kind) *loop {
	if int(envelope.Group) >= len(n.GetDirectory().Groups) || envelope.Origin > hlc.MaxNodeID {
		return nil
	}
	switch {
	case kind.IsForReplica() || (kind.IsResponse() && n.isRelayed(envelope)):
		return n.getShard(envelope.Group).loop
	case kind.IsResponse():
		if index := envelope.CallID.GetLoop(); index < len(n.loops) {
			return n.loops[index]
		}
		return nil
	case kind == wire.KindPush:
		return n.getCoordinatorShard(coordinator.ToggleNonceMask(uint64(envelope.CallID), n.run.Incarnation)).loop
	case kind == wire.KindForwardedRequest || kind == wire.KindForwardedResponse:
		return n.getCoordinatorShard(uint64(envelope.CallID)).loop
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
