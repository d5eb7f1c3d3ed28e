package simulation

import (
	"encoding/json"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Frame is one frame between two nodes.
type Frame struct {
	From, To kv.NodeID
	// Urgent is set on the frames of the control loop, which carry the heartbeats.
	Urgent bool
	Data   []byte
}

// Decode returns the frame's content. It panics if a node sent a malformed frame.
func (f *Frame) Decode() (wire.FrameHeader, []wire.Envelope) {
	header, envelopes, err := wire.DecodeFrame(f.From, f.Data, nil)
	if err != nil {
		panic(fmt.Errorf("frame from node=%d to node=%d: %w", f.From, f.To, err))
	}
	return header, envelopes
}

// ExtractEnvelopes moves the envelopes that match into a new frame, which it
// returns, or nil if none matches. An Interceptor uses it to drop single
// messages, or to keep them for Network.DeliverFrame.
func (f *Frame) ExtractEnvelopes(matches func(*wire.Envelope) bool) *Frame {
	header, envelopes := f.Decode()
	kept, extracted := codec.Append(nil, &header), codec.Append(nil, &header)
	for _, envelope := range envelopes {
		if matches(&envelope) {
			extracted = codec.Append(extracted, &envelope)
		} else {
			kept = codec.Append(kept, &envelope)
		}
	}
	if len(extracted) == wire.FrameHeaderBytes {
		return nil
	}
	f.Data = kept
	return &Frame{From: f.From, To: f.To, Urgent: f.Urgent, Data: extracted}
}

// writeFrame writes one line per message. JSON follows the pointers in a message.
func (t *tracer) writeFrame(frame *Frame, deliveryStatus string) {
	if t.output == nil {
		return
	}
	_, envelopes := frame.Decode()
	for _, envelope := range envelopes {
		body, err := json.Marshal(envelope.Body)
		if err != nil {
			body = []byte(err.Error())
		}
		t.writeLine("frame %s %d>%d group=%d call=%x %T %s", deliveryStatus, frame.From, frame.To, envelope.Group, envelope.CallID, envelope.Body, body)
	}
}
