package tracing

import (
	"errors"
	"math"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

func TestPathEncodingKeepsEveryDurationAndRejectsTruncation(t *testing.T) {
	for _, microseconds := range []uint32{0, 1, math.MaxUint16, math.MaxUint16 + 1, math.MaxUint32} {
		for index := range pathStageCount {
			expected := Path{startedAt: math.MaxUint32 - 1, cursor: 7}
			expected.microseconds[index], expected.microseconds[(index+1)%pathStageCount] = microseconds, 300
			encoded := codec.Append(nil, &expected)
			actual := Path{microseconds: [pathStageCount]uint32{math.MaxUint32, math.MaxUint32, math.MaxUint32}}
			if err := codec.Decode(encoded, &actual); err != nil || actual != expected {
				t.Fatalf("path=%+v and error=%v, expected %+v", actual, err, expected)
			}
			for byteCount := range encoded {
				if err := codec.Decode(encoded[:byteCount], &actual); !errors.Is(err, codec.ErrMalformed) {
					t.Fatalf("byte_count=%d of %d: error=%v, expected %v", byteCount, len(encoded), err, codec.ErrMalformed)
				}
			}
		}
	}
}
