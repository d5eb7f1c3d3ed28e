package command_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

func generateCommands() []command.Command {
	commands := []command.Command{
		&command.Lock{}, &command.Decide{}, &command.Resolve{}, &command.Cleanup{}, &command.Fence{}, &command.UpdateDirectory{},
		&command.Freeze{}, &command.Adopt{}, &command.Unfreeze{}, &command.RaiseAdds{},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, generated := range commands {
		commandtest.FillValue(random, reflect.ValueOf(generated).Elem())
	}
	return commands
}

func TestEntryRoundTripsAndRejectsAnotherVersion(t *testing.T) {
	var builder command.EntryBuilder
	for _, decoded := range generateCommands() {
		builder.AddCommand(decoded)
	}
	encoded := builder.Finish(99)
	threshold, remaining, err := new(command.EntryDecoder).DecodeEntry(encoded)
	if err != nil || threshold != 99 {
		t.Fatalf("error=%v threshold=%d, expected 99", err, threshold)
	}
	var decoder command.Decoder
	for _, expected := range generateCommands() {
		decoded, byteCount, err := decoder.DecodeCommand(remaining)
		if err != nil || !slices.Equal(codec.Append(nil, decoded), codec.Append(nil, expected)) {
			t.Fatalf("error=%v command=%+v, expected %+v", err, decoded, expected)
		}
		remaining = remaining[byteCount:]
	}
	encoded[0] += uint8(clusterversion.Rehearsal) // From clusterversion.Initial to the first version above the rehearsal.
	if _, _, err := new(command.EntryDecoder).DecodeEntry(encoded); !errors.Is(err, codec.ErrMalformed) || len(remaining) > 0 {
		t.Fatalf("error=%v for version=%d with remaining_bytes=%d, expected ErrMalformed and 0", err, encoded[0], len(remaining))
	}
}

func FuzzDecodeCommand(f *testing.F) {
	for _, decoded := range generateCommands() {
		f.Add(codec.Append([]byte{byte(decoded.GetKind())}, decoded))
	}
	f.Add(lockV1)
	var reused command.Decoder
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, byteCount, err := new(command.Decoder).DecodeCommand(input)
		if errors.Is(err, codec.ErrMalformed) {
			return
		} else if err != nil {
			t.Fatalf("error=%v, expected ErrMalformed", err)
		}
		encoded := codec.Append([]byte{byte(expected.GetKind())}, expected)
		if decoded, _, err := new(command.Decoder).DecodeCommand(encoded); err != nil || !slices.Equal(codec.Append(nil, decoded), encoded[1:]) {
			t.Fatalf("command=%+v round-trips as %+v with error=%v", expected, decoded, err)
		}
		actual, _, err := reused.DecodeCommand(input[:byteCount])
		if err != nil || !slices.Equal(codec.Append(nil, actual), codec.Append(nil, expected)) {
			t.Fatalf("a reused decoder returned error=%v command=%+v, expected %+v", err, actual, expected)
		}
	})
}

func TestReusedDecoderKeepsNothingOfAnEarlierLock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var reused command.Decoder
	for range 200 {
		var full command.Lock
		commandtest.FillValue(random, reflect.ValueOf(&full).Elem())
		sparse := command.Lock{Prepare: command.Prepare{Writes: make([]kv.Write, random.IntN(3))}}
		if random.IntN(2) == 0 {
			sparse.Prepare.Staging = &command.Record{}
		}
		for _, encoded := range [][]byte{command.Encode(&full, clusterversion.Latest), command.Encode(&sparse, clusterversion.Latest)} {
			actual, _, err := reused.DecodeCommand(encoded)
			if err != nil || !slices.Equal(command.Encode(actual, clusterversion.Latest), encoded) {
				t.Fatalf("error=%v command=%+v, expected the encoding %x", err, actual, encoded)
			}
		}
		// The encoding omits the fields that a write does not use.
		decoded, _, _ := reused.DecodeCommand(command.Encode(&sparse, clusterversion.Latest))
		for _, write := range decoded.(*command.Lock).Prepare.Writes {
			if write.Key = nil; !reflect.ValueOf(write).IsZero() {
				t.Fatalf("write=%+v, expected the zero Write", write)
			}
		}
	}
}
