package wire

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

// generateMessages returns one message of every kind.
func generateMessages(random *rand.Rand) []Message {
	var messages []Message
	for _, construct := range constructors {
		if construct != nil {
			message := construct()
			commandtest.FillValue(random, reflect.ValueOf(message).Elem())
			if value, isRaft := message.(*Raft); isRaft {
				value.Entries = nil // Their indexes depend on the message.
				for offset := range random.Uint64N(3) {
					value.Entries = append(value.Entries, RaftEntry{
						Term: random.Uint64(), Index: value.Index + 1 + offset, Type: raftpb.EntryType(offset), Data: []byte("data"),
					})
				}
			}
			if prepare, isPrepare := message.(*Prepare); isPrepare {
				prepare.encoded = command.EncodedPrepare{Data: codec.Append(nil, prepare), Version: clusterversion.Initial}
			}
			if batch, isBatch := message.(*PrepareBatch); isBatch {
				for index, item := range batch.Items {
					batch.Items[index].Prepare.encoded = command.EncodedPrepare{Data: codec.Append(nil, &item.Prepare), Version: clusterversion.Initial}
					if item.Prepare.Staging != nil {
						batch.Items[index].record = *item.Prepare.Staging
					}
				}
			}
			if scan, isScan := message.(*Scan); isScan {
				scan.Bound, scan.KeepsTimestamp = 0, false // Their range depends on Timestamp.
			}
			// Version 1 lacks these fields.
			if push, isPush := message.(*Push); isPush {
				push.BlocksAdds = false
			}
			if progress, isProgress := message.(*Progress); isProgress {
				progress.HasWaivedStamps = false
			}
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
		commandtest.FillValue(random, reflect.ValueOf(&header).Elem())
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

func TestRaftMessageKeepsItsFieldsThroughTheLibraryType(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var original Raft
		commandtest.FillValue(random, reflect.ValueOf(&original).Elem())
		original.Entries = []RaftEntry{{Data: []byte("data")}}
		converted := &Raft{}
		converted.SetRaftMessage(original.ToRaftMessage())
		converted.Epoch, converted.MatchedIndex, converted.Lag, converted.IsLogOnly = original.Epoch, original.MatchedIndex, original.Lag, original.IsLogOnly
		converted.AppendTiming = original.AppendTiming
		converted.WithheldIndex = original.WithheldIndex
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

func TestFramePastMaxItemCountIsRejected(t *testing.T) {
	envelope := codec.Append(nil, &Envelope{Body: &Done{}})
	for name, frame := range map[string][]byte{
		"envelopes":  append(encodeFrame(FrameHeader{}), slices.Repeat(envelope, maxItemCount+1)...),
		"list items": encodeFrame(FrameHeader{}, Envelope{Body: &Read{Keys: make([][]byte, maxItemCount+1)}}),
	} {
		if _, _, err := DecodeFrame(7, frame, nil); err == nil || !strings.Contains(err.Error(), "max_item_count") {
			t.Errorf("%s: error=%v, expected max_item_count", name, err)
		}
	}
}
