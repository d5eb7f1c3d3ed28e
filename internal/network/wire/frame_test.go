package wire

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// fillValue sets every field at random, so a field that Code omits fails the round trip.
func fillValue(random *rand.Rand, value reflect.Value) {
	switch {
	case value.Type() == reflect.TypeFor[[]*raftpb.Entry]():
		// Their indexes depend on the message, so normalizeValue sets them.
	case value.Type() == reflect.TypeFor[kv.SpanSet]():
		value.Set(reflect.ValueOf(kv.MakeSpanSet([]kv.Span{kv.MakePointSpan([]byte{byte(random.Uint32())})})))
	case value.CanUint():
		value.SetUint(random.Uint64() >> random.IntN(64))
	case value.CanInt():
		value.SetInt(int64(random.Uint64()) >> random.IntN(64))
	case value.Kind() == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("s", random.IntN(4)))
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillValue(random, value.Field(index))
		}
		normalizeValue(random, value.Addr().Interface())
	case random.IntN(4) == 0:
		// A pointer or slice stays nil.
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(random, value.Elem())
	default:
		length := 1 + random.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			fillValue(random, value.Index(index))
		}
	}
}

// normalizeValue restores the relations between fields that an encoding relies on.
func normalizeValue(random *rand.Rand, value any) {
	switch value := value.(type) {
	case *Raft:
		for offset := range random.Uint64N(3) {
			value.Entries = append(value.Entries, &raftpb.Entry{
				Term: new(random.Uint64()), Index: new(value.Index + 1 + offset), Type: raftpb.EntryType(offset).Enum(), Data: []byte("data"),
			})
		}
	case *kv.Write:
		value.Effect %= kv.EffectAdd + 1
		if value.Effect != kv.EffectPut {
			value.Value = nil
		}
		if value.Effect != kv.EffectAdd {
			value.Delta = 0
		}
		if value.Requires&kv.RequireValue == 0 {
			value.ExpectedValue = nil
		}
		if value.Requires&kv.RequireInteger == 0 {
			value.Minimum, value.Maximum = 0, 0
		}
		if value.Requires&kv.RequireVersion == 0 {
			value.ReadVersion = 0
		}
	}
}

// generateMessages returns one message of every kind.
func generateMessages(random *rand.Rand) []Message {
	var messages []Message
	for _, construct := range constructors {
		if construct != nil {
			message := construct()
			fillValue(random, reflect.ValueOf(message).Elem())
			messages = append(messages, message)
		}
	}
	return messages
}

func encodeFrame(header FrameHeader, envelopes ...Envelope) []byte {
	frame := codec.Append(nil, &header)
	for _, envelope := range envelopes {
		frame = codec.Append(frame, &envelope)
	}
	return frame
}

func TestEveryKindRoundTripsInAFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var header FrameHeader
		fillValue(random, reflect.ValueOf(&header).Elem())
		var sent []Envelope
		for _, message := range generateMessages(random) {
			sent = append(sent, Envelope{From: 7, Origin: kv.NodeID(random.Uint32()), Group: kv.GroupID(random.Uint32()), CallID: CallID(random.Uint64()), Body: message})
		}
		decodedHeader, received, err := DecodeFrame(7, encodeFrame(header, sent...), nil)
		if err != nil || decodedHeader != header || len(received) != len(sent) {
			t.Fatalf("error=%v header=%+v envelope_count=%d, expected %+v and %d", err, decodedHeader, len(received), header, len(sent))
		}
		for index, envelope := range received {
			if !reflect.DeepEqual(envelope, sent[index]) {
				t.Fatalf("received %T %+v, expected %+v", envelope.Body, envelope.Body, sent[index].Body)
			}
		}
	}
}

func TestHeaderHasItsDeclaredSize(t *testing.T) {
	if byteCount := len(encodeFrame(FrameHeader{})); byteCount != FrameHeaderBytes {
		t.Fatalf("header_bytes=%d, expected %d", byteCount, FrameHeaderBytes)
	}
}

func TestTruncatedMessageIsRejected(t *testing.T) {
	for _, message := range generateMessages(rand.New(rand.NewPCG(1, 1))) {
		frame := encodeFrame(FrameHeader{}, Envelope{Body: message})
		for length := range frame {
			if _, _, err := DecodeFrame(1, frame[:length], nil); length != FrameHeaderBytes && !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("%T cut to %d of %d bytes: error=%v, expected ErrMalformed", message, length, len(frame), err)
			}
		}
	}
}

func generateCommands() []Message {
	return slices.DeleteFunc(generateMessages(rand.New(rand.NewPCG(1, 1))), func(message Message) bool {
		return !slices.Contains([]Kind{KindLock, KindDecide, KindResolve, KindCleanup, KindFence, KindUpdateDirectory}, message.GetKind())
	})
}

func TestEntryRoundTripsAndRejectsAnotherVersion(t *testing.T) {
	var builder EntryBuilder
	for _, command := range generateCommands() {
		builder.AddCommand(command)
	}
	encoded := builder.Finish(99)
	threshold, remaining, err := DecodeHeader(encoded)
	if err != nil || threshold != 99 {
		t.Fatalf("error=%v threshold=%d, expected 99", err, threshold)
	}
	var decoder CommandDecoder
	for _, expected := range generateCommands() {
		command, byteCount, err := decoder.DecodeCommand(remaining)
		if err != nil || !slices.Equal(codec.Append(nil, command), codec.Append(nil, expected)) {
			t.Fatalf("error=%v command=%+v, expected %+v", err, command, expected)
		}
		remaining = remaining[byteCount:]
	}
	encoded[0]++
	if _, _, err := DecodeHeader(encoded); !errors.Is(err, codec.ErrMalformed) || len(remaining) > 0 {
		t.Fatalf("error=%v for version=%d with remaining_bytes=%d, expected ErrMalformed and 0", err, encoded[0], len(remaining))
	}
}

func TestRaftMessageKeepsItsFieldsThroughTheLibraryType(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var original Raft
		fillValue(random, reflect.ValueOf(&original).Elem())
		converted := FromRaftMessage(original.ToRaftMessage())
		converted.Epoch, converted.MatchedIndex = original.Epoch, original.MatchedIndex
		if !reflect.DeepEqual(converted, &original) {
			t.Fatalf("converted=%+v, expected %+v", converted, &original)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, message := range generateMessages(rand.New(rand.NewPCG(1, 1))) {
		f.Add(encodeFrame(FrameHeader{}, Envelope{Body: message}))
	}
	f.Add(append(encodeFrame(FrameHeader{}), 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, frame []byte) {
		header, envelopes, err := DecodeFrame(1, frame, nil)
		if err != nil {
			return
		}
		if slices.ContainsFunc(envelopes, func(envelope Envelope) bool { return envelope.Body == nil }) {
			t.Fatalf("envelopes=%+v include one without a body", envelopes)
		}
		if _, second, err := DecodeFrame(1, encodeFrame(header, envelopes...), nil); err != nil || !reflect.DeepEqual(second, envelopes) {
			t.Fatalf("error=%v envelopes=%+v after a round trip, expected %+v", err, second, envelopes)
		}
	})
}

func FuzzDecodeCommand(f *testing.F) {
	for _, command := range generateCommands() {
		f.Add(codec.Append([]byte{byte(command.GetKind())}, command))
	}
	var reused CommandDecoder
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, byteCount, err := new(CommandDecoder).DecodeCommand(input)
		if errors.Is(err, codec.ErrMalformed) {
			return
		} else if err != nil {
			t.Fatalf("error=%v, expected ErrMalformed", err)
		}
		encoded := codec.Append([]byte{byte(expected.GetKind())}, expected)
		if decoded, _, err := new(CommandDecoder).DecodeCommand(encoded); err != nil || !slices.Equal(codec.Append(nil, decoded), encoded[1:]) {
			t.Fatalf("command=%+v round-trips as %+v with error=%v", expected, decoded, err)
		}
		actual, _, err := reused.DecodeCommand(input[:byteCount])
		if err != nil || !slices.Equal(codec.Append(nil, actual), codec.Append(nil, expected)) {
			t.Fatalf("a reused decoder returned error=%v command=%+v, expected %+v", err, actual, expected)
		}
	})
}

func TestFramePastMaxItemCountIsRejected(t *testing.T) {
	envelope := codec.Append(nil, &Envelope{Body: &Done{}})
	for name, frame := range map[string][]byte{
		"envelopes":  append(encodeFrame(FrameHeader{}), slices.Repeat(envelope, maxFrameItemCount+1)...),
		"list items": encodeFrame(FrameHeader{}, Envelope{Body: &Read{Keys: make([][]byte, maxFrameItemCount+1)}}),
	} {
		if _, _, err := DecodeFrame(7, frame, nil); err == nil || !strings.Contains(err.Error(), "max_item_count") {
			t.Errorf("%s: error=%v, expected max_item_count", name, err)
		}
	}
}
