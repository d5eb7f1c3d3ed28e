package node

import (
	"math/bits"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var countedPhases = [...]struct {
	kind  wire.Kind
	event metrics.Event
}{
	{wire.KindRecover, metrics.RecoverFrameSent},
	{wire.KindQuery, metrics.QueryFrameSent},
	{wire.KindQueryResult, metrics.QueryReplyFrameSent},
	{wire.KindResolve, metrics.ResolveFrameSent},
	{wire.KindDone, metrics.ResolveReplyFrameSent},
}

// phaseBits maps a message kind to the bit of its index in countedPhases.
var phaseBits = func() (bitsByKind [256]uint8) {
	for index, phase := range countedPhases {
		bitsByKind[phase.kind] = 1 << index
	}
	return bitsByKind
}()

// framePhases holds the phases that have a message in an unsent frame. Counting
// frames shows how well recovery batches its messages per node.
type framePhases uint8

func (f *framePhases) addMessage(kind wire.Kind) { *f |= framePhases(phaseBits[kind]) }

func (f *framePhases) countFrame(set *metrics.Set) {
	for ; *f != 0; *f &= *f - 1 {
		set.Count(countedPhases[bits.TrailingZeros8(uint8(*f))].event)
	}
}
