package node

import (
	"math/bits"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/wire"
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

// framePhases holds, by node ID, the phases that have a message in the unsent
// frame. Counting frames shows how well recovery batches its messages per node.
type framePhases [hlc.MaxNodeID + 1]uint8

func (f *framePhases) addMessage(to kv.NodeID, kind wire.Kind) { f[to] |= phaseBits[kind] }

func (f *framePhases) countFrame(to kv.NodeID, set *metrics.Set) {
	for ; f[to] != 0; f[to] &= f[to] - 1 {
		set.Count(countedPhases[bits.TrailingZeros8(f[to])].event)
	}
}
