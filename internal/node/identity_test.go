package node

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
)

func FuzzDecodeNodeState(f *testing.F) {
	f.Add(codec.Append(nil, &identity{id: 7, incarnation: 2}))
	f.Add(codec.Append(nil, &nodeRecord{generation: 3}))
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *identity { return &identity{} })
		codectest.CheckDecoder(t, input, func() *nodeRecord { return &nodeRecord{} })
	})
}
