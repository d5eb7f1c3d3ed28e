package membership

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(codec.Append(nil, &record{storeID: 1, clusterID: 2}))
	f.Add(codec.Append(nil, &record{storeID: 1, reservation: &reservation{initiatorAddress: "host:7400"}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *record { return &record{} })
	})
}
