package codec

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

type widePair struct{ delta, bound int128.Int }

func (p *widePair) Code(c *Codec) {
	c.WideInt(&p.delta)
	c.WideBound(&p.bound)
}

func TestWideIntegersKeepTheEncodingOf64BitValues(t *testing.T) {
	for _, value := range []int64{0, 1, -1, 64, -65, math.MinInt64, math.MaxInt64} {
		var narrow Codec
		Int(&narrow, &value)
		narrow.Bound(&value)
		if encoded := Append(nil, &widePair{int128.FromInt64(value), int128.FromInt64(value)}); !bytes.Equal(encoded, narrow.Buffer()) {
			t.Errorf("value=%d has encoding=%x, expected %x", value, encoded, narrow.Buffer())
		}
	}
	const expected = "8000" + "0100000000000000" + "0200000000000000" + "00"
	if encoded := hex.EncodeToString(Append(nil, &widePair{delta: int128.Int{High: 1, Low: 2}})); encoded != expected {
		t.Errorf("encoding=%s, expected the stored format %s", encoded, expected)
	}
}

func FuzzWideIntegers(f *testing.F) {
	f.Add(Append(nil, &widePair{int128.MinValue, int128.MaxValue}))
	f.Add(Append(nil, &widePair{int128.FromInt64(-5), int128.Int{Low: 1 << 63}}))
	f.Add([]byte(widePrefix + "short"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded widePair
		if Decode(encoded, &decoded) != nil {
			return
		}
		repeated := widePair{int128.MaxValue, int128.MinValue}
		if err := Decode(Append(nil, &decoded), &repeated); err != nil || repeated != decoded {
			t.Fatalf("value=%v decodes as %v with error=%v", decoded, repeated, err)
		}
	})
}
