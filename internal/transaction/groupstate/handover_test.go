package groupstate

import (
	"bytes"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestSizeCheckMatchesTheEncodedHandoverState(t *testing.T) {
	inside, outside, value := bytes.Repeat([]byte("k"), 2000), bytes.Repeat([]byte("z"), 2000), make([]byte, 10_000)
	spans := kv.MakeSpanSet([]kv.Span{{Start: []byte("a"), End: []byte("m")}})
	insidePut, outsidePut := kv.Write{Key: inside, Effect: kv.EffectPut, Value: value}, kv.Write{Key: outside, Effect: kv.EffectPut, Value: value}
	makeLock := func(recordKey []byte, staging *command.Record, writes ...kv.Write) *command.Lock {
		return &command.Lock{LockTimestamp: 10, Prepare: command.Prepare{
			Transaction: command.Transaction{ID: testID, RecordKey: recordKey}, Sequence: 1, Staging: staging, Writes: writes,
		}}
	}
	for name, applied := range map[string]command.Command{
		"lock inside":      makeLock(outside, nil, insidePut),
		"record outside":   makeLock(outside, &command.Record{}, outsidePut),
		"split lock":       makeLock(outside, nil, insidePut, outsidePut),
		"staging record":   makeLock(inside, &command.Record{}, insidePut, outsidePut),
		"committed record": &command.Decide{ID: testID, RecordKey: inside, Decision: command.MakeCommit(20), Record: &command.Record{}},
		"pending add":      makeLock(outside, nil, kv.Write{Key: inside, Effect: kv.EffectAdd, Delta: int128.FromInt64(1)}),
	} {
		t.Run(name, func(t *testing.T) {
			checked, frozen := openState(t), openState(t)
			applyCommands(checked, applied)
			applyCommands(frozen, applied)
			applyCommands(frozen, &command.Freeze{ID: 1, Target: 2, Spans: spans})
			encodedBytes := len(frozen.GetOwnership().Frozen.HandoverState)
			for maxBytes, expected := range map[int]bool{encodedBytes - 1: true, encodedBytes + 2*limits.ItemOverheadBytes: false} {
				if isAbove := checked.IsHandoverStateAbove(spans, maxBytes); isAbove != expected {
					t.Errorf("encoded_bytes=%d max_bytes=%d: is_above=%t", encodedBytes, maxBytes, isAbove)
				}
			}
		})
	}
}
