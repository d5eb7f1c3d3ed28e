package command_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

func encodeTransferLock() []byte {
	key := []byte("account/00012345")
	return command.Encode(&command.Lock{LockTimestamp: 1 << 62, Bases: []command.Base{{Value: 1_000_000}}, Prepare: command.Prepare{
		Transaction: command.Transaction{Incarnation: 1, RecordKey: key}, Sequence: 1,
		Writes:  []kv.Write{{Key: key, Effect: kv.EffectAdd, Delta: -70, Requires: kv.RequireInteger, Minimum: 70, Maximum: math.MaxInt64}},
		Staging: &command.Record{InFlight: []command.InFlightWrite{{Key: key, Sequence: 2}, {Key: key, Sequence: 3}}},
	}})
}

func FuzzDecoderAgreesWithLockCode(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var lock command.Lock
		commandtest.FillValue(random, reflect.ValueOf(&lock).Elem())
		if random.IntN(4) > 0 {
			lock.Prepare.ReadSpans = nil
			for index := range lock.Prepare.Writes {
				lock.Prepare.Writes[index].OriginalTimestamp = 0
			}
		}
		body := codec.Append(nil, &lock)
		f.Add(bytes.Clone(body))
		f.Add(bytes.Clone(body[:random.IntN(len(body))]))
		body[random.IntN(len(body))] ^= 1 << random.IntN(8)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var expected command.Lock
		reference := codec.NewDecoder(body)
		expected.Code(reference)
		// An earlier Lock must leave nothing in the decoder.
		var decoder command.Decoder
		if _, _, err := decoder.DecodeCommand(encodeTransferLock()); err != nil {
			t.Fatal(err)
		}
		decoded, byteCount, err := decoder.DecodeCommand(append([]byte{byte(command.KindLock)}, body...))
		if (err == nil) != (reference.Err() == nil) {
			t.Fatalf("error=%v, expected %v", err, reference.Err())
		}
		if expectedCount := 1 + len(body) - len(reference.Buffer()); err == nil && (byteCount != expectedCount || !bytes.Equal(command.Encode(decoded), command.Encode(&expected))) {
			t.Fatalf("lock=%+v byte_count=%d, expected %+v and %d", decoded, byteCount, &expected, expectedCount)
		}
	})
}

func BenchmarkDecodeLock(b *testing.B) {
	encoded := encodeTransferLock()
	b.Run("codec", func(b *testing.B) {
		var lock command.Lock
		for decoder := codec.NewDecoder(nil); b.Loop(); {
			decoder.Reset(encoded[1:])
			lock.Code(decoder)
		}
	})
	b.Run("reader", func(b *testing.B) {
		var decoder command.Decoder
		for b.Loop() {
			if _, _, err := decoder.DecodeCommand(encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
}
