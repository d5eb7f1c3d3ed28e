package command_test

import (
	"encoding/hex"
	"math"
	"reflect"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// lockV1 is the encoding of a Lock with every kind of field in a version 1 entry.
var lockV1, _ = hex.DecodeString("2600000000000000200700000000000000ac020000000000000008067265636f726402030370757441080000000000000014036e6577036f6c640900" +
	"0000000000000361646403098b018c01feffffffffffffffff010664656c657465020001016101620b000000000000000101056f746865720301066c6f636b6564" +
	"05060000000000000000040000000000000010010109")

func TestLockOfVersion1DecodesWhole(t *testing.T) {
	expected := &command.Lock{LockTimestamp: 1 << 60, Bases: []command.Base{{WriteIndex: 1, Value: int128.FromInt64(-5)}}, Prepare: command.Prepare{
		Transaction: command.Transaction{ID: kv.TransactionID{Deadline: 1 << 61, Nonce: 7}, Incarnation: 300, Priority: 1 << 59, RecordKey: []byte("record")},
		Sequence:    2, ReadSpans: []kv.Span{{Start: []byte("a"), End: []byte("b")}}, ReadTimestamp: 11, Generation: 4,
		Writes: []kv.Write{
			{Key: []byte("put"), Effect: kv.EffectPut, Value: []byte("new"), Requires: kv.RequireValue | kv.RequireVersion, ExpectedValue: []byte("old"), ReadVersion: 9, OriginalTimestamp: 8},
			{Key: []byte("add"), Effect: kv.EffectAdd, Delta: int128.FromInt64(-70), Requires: kv.RequireInteger | kv.RequireExists, Minimum: int128.FromInt64(70), Maximum: int128.FromInt64(math.MaxInt64)},
			{Key: []byte("delete"), Effect: kv.EffectDelete},
		},
		Staging: &command.Record{InFlight: []command.InFlightWrite{{Key: []byte("other"), Sequence: 3}}, LockKeys: [][]byte{[]byte("locked")}, DirectoryVersion: 5, MinTimestamp: 6},
	}}
	decoded, byteCount, err := new(command.Decoder).DecodeCommand(lockV1)
	if err != nil || byteCount != len(lockV1) || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("error=%v byte_count=%d lock=%+v, expected %d and %+v", err, byteCount, decoded, len(lockV1), expected)
	}
}
