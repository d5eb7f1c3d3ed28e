package command

import (
	"math"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

func TestPrepareSizeCoversItsLockCommand(t *testing.T) {
	key, value := make([]byte, parakvv1.MaxKeyBytes), make([]byte, 20_000)
	const itemCount = 200
	add := kv.Write{Key: key, Effect: kv.EffectAdd, Delta: int128.MinValue, Minimum: int128.MinValue, Maximum: int128.MaxValue,
		Requires: kv.RequireValue | kv.RequireInteger | kv.RequireVersion, ExpectedValue: value}
	put, narrowAdd := add, add
	narrowAdd.Delta, narrowAdd.Minimum, narrowAdd.Maximum = int128.FromInt64(math.MinInt64), int128.FromInt64(-1<<62), int128.FromInt64(1<<62)
	put.Effect, put.Value = kv.EffectPut, value
	for name, prepare := range map[string]Prepare{
		"header":           {Staging: &Record{DirectoryVersion: math.MaxUint64}},
		"adds":             {Writes: slices.Repeat([]kv.Write{add}, itemCount)},
		"64-bit adds":      {Writes: slices.Repeat([]kv.Write{narrowAdd}, itemCount)},
		"puts":             {Writes: slices.Repeat([]kv.Write{put}, itemCount)},
		"lock keys":        {Staging: &Record{LockKeys: slices.Repeat([][]byte{key}, itemCount)}},
		"writes in flight": {Staging: &Record{InFlight: slices.Repeat([]InFlightWrite{{Key: key, Sequence: math.MaxUint32}}, itemCount)}},
		"largest read set": {ReadSpans: slices.Repeat([]kv.Span{{Start: key, End: key}}, parakvv1.MaxReadKeyCount)},
	} {
		prepare.Transaction, prepare.Sequence, prepare.Generation = Transaction{RecordKey: key, Incarnation: math.MaxUint32, Priority: 1}, math.MaxUint32, math.MaxUint64
		base := int128.MinValue
		if name == "64-bit adds" {
			base = narrowAdd.Delta
		}
		lock := &Lock{Prepare: prepare, LockTimestamp: 1, Bases: slices.Repeat([]Base{{WriteIndex: math.MaxUint32, Value: base}}, len(prepare.Writes))}
		if encodedBytes := len(Encode(lock, clusterversion.Latest)); encodedBytes > prepare.CountBytes() || prepare.CountBytes() > limits.MaxPrepareBytes {
			t.Errorf("%s: counted_bytes=%d, expected between encoded_bytes=%d and %d", name, prepare.CountBytes(), encodedBytes, limits.MaxPrepareBytes)
		}
	}
}
