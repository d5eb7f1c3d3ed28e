// Package codectest checks the decoders of other packages in their fuzz tests.
// It holds no state.
package codectest

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// CheckDecoder decodes arbitrary input into a new value. The decoder must either
// return codec.ErrMalformed or accept a value whose own encoding round-trips.
func CheckDecoder[T codec.Value](t *testing.T, input []byte, newValue func() T) (value T, isAccepted bool) {
	t.Helper()
	value = newValue()
	if err := codec.Decode(input, value); err != nil {
		if !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("input=%x: error=%v, expected codec.ErrMalformed", input, err)
		}
		return value, false
	}
	encoded, decoded := codec.Append(nil, value), newValue()
	if err := codec.Decode(encoded, decoded); err != nil {
		t.Fatalf("input=%x was accepted, but its encoding %x is refused: %v", input, encoded, err)
	}
	if second := codec.Append(nil, decoded); !bytes.Equal(second, encoded) {
		t.Fatalf("input=%x encodes as %x and then as %x", input, encoded, second)
	}
	return value, true
}
