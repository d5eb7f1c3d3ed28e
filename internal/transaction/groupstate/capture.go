package groupstate

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Capture is a State at one instant, which any goroutine may encode. It shares the
// resolution markers and the chunks of deltas, which can be megabytes, instead of copying them.
type Capture struct {
	source            *State
	version           clusterversion.Version
	threshold         hlc.Timestamp
	resolutionMarkers kv.TransactionSet
	remainder         codec.Codec
	counters          []counter
}

// CaptureState returns a Capture, which must be released on the state's event loop.
func (s *State) CaptureState() *Capture {
	capture := &Capture{source: s, version: s.version, threshold: s.threshold, resolutionMarkers: s.resolutionMarkers.AcquireView(), counters: s.counters.cloneCounters()}
	capture.remainder.SetClusterVersion(s.version)
	s.codeRemainder(&capture.remainder)
	return capture
}

// ReleaseCapture lets the state reuse the memory of the resolution markers.
func (p *Capture) ReleaseCapture() { p.source.resolutionMarkers.ReleaseView() }

const (
	// counterBytes is about the size of a counter with one add.
	counterBytes = 200
	// trailerBytes is spare capacity for the fields that follow the state in a checkpoint.
	trailerBytes = 4 << 10
)

// CountCopiedBytes estimates the bytes that CaptureState encoded or copied.
func (p *Capture) CountCopiedBytes() int {
	return len(p.remainder.Buffer()) + len(p.counters)*counterBytes
}

// Code appends the encoding of the captured State. It cannot decode.
func (p *Capture) Code(c *codec.Codec) {
	defer c.SetClusterVersion(c.GetClusterVersion())
	codeHeader(c, &p.version, &p.threshold)
	p.resolutionMarkers.Code(c)
	// Growing by append would allocate five times the size of millions of deltas.
	byteCount := p.CountCopiedBytes() + trailerBytes
	for index := range p.counters {
		byteCount += p.counters[index].deltas.countEncodedBytes()
	}
	c.Reset(append(slices.Grow(c.Buffer(), byteCount), p.remainder.Buffer()...))
	codec.Slice(c, &p.counters, (*counter).code)
}
