package clusterstatus

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestQuantileMergesTheBucketsOfSeveralNodes(t *testing.T) {
	buckets := []*parakvv1.LatencyBucket{
		{LowerSeconds: 2, UpperSeconds: 4, Count: 30}, {LowerSeconds: 10, UpperSeconds: 10, Count: 2},
		{LowerSeconds: 1, UpperSeconds: 2, Count: 20}, {LowerSeconds: 2, UpperSeconds: 4, Count: 48},
	}
	for quantile, expected := range map[float64]float64{0.1: 1.5, 0.59: 3, 0.99: 10} {
		if actual := estimateQuantile(buckets, quantile); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("quantile=%v is %v, expected %v", quantile, actual, expected)
		}
	}
	if actual := estimateQuantile(nil, 0.5); actual != 0 {
		t.Errorf("the median of no buckets is %v, expected 0", actual)
	}
}

func TestKeyTextIsPrintableBoundedAndReversible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := Key(append(rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "bytes"), rapid.String().Draw(t, "text")...))
		text, _ := key.MarshalText()
		if strings.ContainsFunc(key.String()+string(text), func(character rune) bool { return !strconv.IsPrint(character) }) {
			t.Fatalf("key=%x has an unprintable text form", []byte(key))
		}
		if length := len(key.String()); length > 4*maxDisplayedKeyBytes+len(`""…`) {
			t.Fatalf("key=%x is displayed in %d bytes", []byte(key), length)
		}
		var decoded Key
		if err := decoded.UnmarshalText(text); err != nil || !bytes.Equal(decoded, key) {
			t.Fatalf("key=%x decodes to %x with error=%v", []byte(key), []byte(decoded), err)
		}
	})
}
