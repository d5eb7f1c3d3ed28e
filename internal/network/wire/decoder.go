package wire

import (
	"bytes"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// maxItemCount limits the list items of a message, and the envelopes that DecodeFrame
// returns. The longest list is the rows of a scan, at most 131,072.
const maxItemCount = 1 << 20

// maxReusedBodyBytes keeps a Decoder from holding on to the lists of a large message.
const maxReusedBodyBytes = 256 << 10

// Decoder decodes the bodies of one event loop's messages. The zero value is ready.
type Decoder struct {
	decoder codec.Codec
	reused  [256]Message
}

// DecodeBody returns a message that the caller may keep, unless kind.IsBorrowed.
func (d *Decoder) DecodeBody(kind Kind, version clusterversion.Version, body []byte) (Message, error) {
	message := d.reused[kind]
	switch {
	case !kind.IsBorrowed():
		message, body = constructors[kind](), bytes.Clone(body)
	case len(body) > maxReusedBodyBytes:
		message = constructors[kind]()
	case message == nil:
		message = constructors[kind]()
		d.reused[kind] = message
	}
	d.decoder = codec.MakeDecoder(body)
	d.decoder.SelectClusterVersion(version)
	d.decoder.LimitItems(maxItemCount)
	if message.Code(&d.decoder); len(d.decoder.Buffer()) > 0 {
		d.decoder.Fail("trailing_bytes=%d, expected 0", len(d.decoder.Buffer()))
	}
	return message, d.decoder.Err()
}

// Retain returns a received message in a form that stays valid after its handler.
func Retain(message Message) Message {
	if !message.GetKind().IsBorrowed() {
		return message
	}
	retained := constructors[message.GetKind()]()
	// The latest version has every field.
	var encoder codec.Codec
	encoder.SetClusterVersion(clusterversion.Latest)
	message.Code(&encoder)
	decoder := codec.NewDecoder(encoder.Buffer())
	decoder.SetClusterVersion(clusterversion.Latest)
	retained.Code(decoder)
	if err := decoder.Err(); err != nil {
		panic(fmt.Errorf("copy a message of kind=%d: %w", message.GetKind(), err))
	}
	return retained
}

// DecodeFrameHeader returns the header of frame and its encoded envelopes.
func DecodeFrameHeader(frame []byte) (header FrameHeader, envelopes []byte, err error) {
	c := codec.MakeDecoder(frame)
	header.Code(&c)
	return header, c.Buffer(), c.Err()
}

// DecodeFrame appends all envelopes of frame to envelopes, for tools that inspect
// frames. They may alias frame.
func DecodeFrame(from kv.NodeID, frame []byte, envelopes []Envelope) (FrameHeader, []Envelope, error) {
	header, remaining, err := DecodeFrameHeader(frame)
	var decoder Decoder
	for err == nil && len(remaining) > 0 {
		if len(envelopes) == maxItemCount {
			return header, envelopes, fmt.Errorf("%w: the frame exceeds max_item_count=%d", codec.ErrMalformed, maxItemCount)
		}
		envelope := Envelope{From: from}
		kind, body, byteCount, addressErr := envelope.DecodeAddress(remaining)
		if addressErr != nil {
			return header, envelopes, addressErr
		}
		envelope.Body, err = decoder.DecodeBody(kind, envelope.Version, body)
		envelopes, remaining, decoder.reused[kind] = append(envelopes, envelope), remaining[byteCount:], nil
	}
	return header, envelopes, err
}
