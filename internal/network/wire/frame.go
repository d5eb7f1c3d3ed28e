package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// CallID matches a response to its request. Its low 8 bits are the index of the
// caller's event loop. Zero asks for no response.
type CallID uint64

// GetLoop returns the index of the event loop that made the call.
func (id CallID) GetLoop() int { return int(id & 0xff) }

// Envelope addresses a Message.
type Envelope struct {
	// From is the node that sent the frame. It is not encoded.
	From kv.NodeID
	// Origin is set on a request that a follower relays for a caller that cannot
	// reach the leaseholder, and on its response. It is the caller.
	Origin kv.NodeID
	Group  kv.GroupID
	CallID CallID
	Body   Message
	// MayWait lets the message wait for the next frame on a busy link. It is not encoded.
	MayWait bool
}

// Code implements codec.Value.
func (e *Envelope) Code(c *codec.Codec) {
	codec.Uint(c, &e.Origin)
	codec.Uint(c, &e.Group)
	codec.Uint(c, &e.CallID)
	codeMessage(&e.Body, c)
}

// FrameHeaderBytes is the size of an encoded FrameHeader.
const FrameHeaderBytes = 32

// FrameHeader precedes the envelopes of a frame and describes the sender.
type FrameHeader struct {
	// Clock is at or above every timestamp that the sender has issued or observed.
	Clock hlc.Timestamp
	// RunID is a random number that the sender chose when it started.
	RunID uint64
	// Incarnation counts the starts of the sender's store.
	Incarnation uint64
	// LogPosition is the durable end of the sender's Raft log.
	LogPosition uint64
}

// Code implements codec.Value.
func (h *FrameHeader) Code(c *codec.Codec) {
	codec.Fixed(c, &h.Clock)
	codec.Fixed(c, &h.RunID)
	codec.Fixed(c, &h.Incarnation)
	codec.Fixed(c, &h.LogPosition)
}

// maxFrameItemCount limits the envelopes and list items of a frame.
const maxFrameItemCount = limits.MaxFrameItemCount

// DecodeFrame appends the envelopes of frame to envelopes. They alias frame.
func DecodeFrame(from kv.NodeID, frame []byte, envelopes []Envelope) (FrameHeader, []Envelope, error) {
	c := codec.NewDecoder(frame)
	c.LimitItems(maxFrameItemCount)
	var header FrameHeader
	header.Code(c)
	for len(c.Buffer()) > 0 {
		envelopes = append(envelopes, Envelope{From: from})
		envelopes[len(envelopes)-1].Code(c)
		c.CountItems(1)
	}
	return header, envelopes, c.Err()
}
