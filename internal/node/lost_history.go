package node

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// receiveDivergentFrame handles the frame of a peer whose IDs of nodes, groups and replicas may have other
// meanings. It drops all messages but those that tell the two nodes which of their directories is lost.
func (n *Node) receiveDivergentFrame(from kv.NodeID, header wire.FrameHeader, encoded []byte) error {
	for envelope := (wire.Envelope{}); len(encoded) > 0; {
		kind, _, byteCount, err := envelope.DecodeAddress(encoded)
		switch {
		case err != nil:
			return err
		case kind == wire.KindHeartbeat:
			n.control.post(func() { n.control.placer.RejectLostHistory(from, header.DirectoryVersion, header.HistoryID) })
		case kind == wire.KindDirectoryOffer && n.control.taskLoop.Marker.AdmitVersion(envelope.Version):
			n.control.postEnvelopes(from, &header, tracing.Delivery{}, []envelopeRun{{n.control.loop, encoded[:byteCount]}})
		}
		encoded = encoded[byteCount:]
	}
	return nil
}

func (c *controlLoop) handleDirectoryOffer(from kv.NodeID, offer *wire.DirectoryOffer) {
	// Another node may have the ID of the rejected one.
	if d := c.context.Directory; offer.LostVersion != 0 && offer.LostVersion <= d.Version && offer.LostHistoryID == d.GetHistoryID(offer.LostVersion) {
		c.node.reportDataLoss(fmt.Errorf("node_id=%d is rejected by node_id=%d, because an abandonment lost its directory version=%d: %w", c.node.id, from, offer.LostVersion, ErrAbandoned))
		return
	}
	c.directoryCache.AdoptOffer(from, offer.Changes)
}
