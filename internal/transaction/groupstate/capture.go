package groupstate

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Capture is a State at one instant, which any goroutine may encode. It shares the
// receipts, which are megabytes in a busy group, instead of copying them.
type Capture struct {
	source    *State
	threshold hlc.Timestamp
	receipts  kv.TransactionSet
	remainder codec.Codec
}

// CaptureState returns a Capture, which must be released on the state's event loop.
func (s *State) CaptureState() *Capture {
	capture := &Capture{source: s, threshold: s.threshold, receipts: s.receipts.AcquireView()}
	s.codeRemainder(&capture.remainder)
	return capture
}

// ReleaseCapture lets the state reuse the memory of the receipts.
func (p *Capture) ReleaseCapture() { p.source.receipts.ReleaseView() }

// CountCopiedBytes returns the bytes that CaptureState encoded.
func (p *Capture) CountCopiedBytes() int { return len(p.remainder.Buffer()) }

// Code appends the encoding of the captured State. It cannot decode.
func (p *Capture) Code(c *codec.Codec) {
	codec.Fixed(c, &p.threshold)
	p.receipts.Code(c)
	c.Reset(append(c.Buffer(), p.remainder.Buffer()...))
}
