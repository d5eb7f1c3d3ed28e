package replica

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

func newEmptyCheckpoint() *checkpoint {
	return &checkpoint{appliedState: appliedState{state: groupstate.New(nil)}}
}

func makeCheckpoint() *checkpoint {
	state := groupstate.New(groupstate.NewWorkspace(nil, nil, 1<<10))
	var entry command.EntryBuilder
	entry.AddCommand(&command.Lock{LockTimestamp: 8, Prepare: command.Prepare{Writes: []kv.Write{{Key: []byte("key"), Effect: kv.EffectAdd, Delta: int128.FromInt64(1)}}, Staging: &command.Record{}}})
	entry.AddCommand(&command.Fence{ID: kv.TransactionID{Deadline: 10}})
	if err := state.Apply(entry.Finish(9)); err != nil {
		panic(err)
	}
	members := membership{Voters: []kv.ReplicaID{1, 2, 3}, Learners: []kv.ReplicaID{4}, DirectoryVersion: 2}
	return &checkpoint{appliedState: appliedState{appliedIndex: 10, appliedTerm: 3, membership: members, state: state}, id: 1, term: 4, vote: 2, logEpoch: 5}
}

func makeCheckpointWithRowGaps() *checkpoint {
	gapped := makeCheckpoint()
	gapped.rowGaps = &rowGaps{spans: kv.MakeSpanSet([]kv.Span{{Start: []byte("a"), End: []byte("b")}}), complete: 6, gainID: 7}
	gapped.rowGaps.addGap(2, 4, 1)
	gapped.rowGaps.addGap(7, 9, 3)
	// One base of the key "key".
	if err := codec.Decode([]byte("\x01\x03key\x0a"), &gapped.bases); err != nil {
		panic(err)
	}
	return gapped
}

func makeCheckpointWithRetainedEntries() *checkpoint {
	logOnly := makeCheckpoint()
	logOnly.retained = retainedEntries{wire.EntryID{Term: 2, Index: 7}, makeRecord(3, 8, 10).entries}
	return logOnly
}

func makeRecord(term, firstIndex, lastIndex uint64) *logRecord {
	record := &logRecord{group: 1, id: 1, term: term, vote: term, commitIndex: 10, logEpoch: 5, firstIndex: firstIndex}
	for index := firstIndex; index <= lastIndex; index++ {
		record.entries = append(record.entries, wire.RaftEntry{Term: term, Index: index, Data: []byte("data")})
	}
	return record
}

// describeValue replaces the state of a checkpoint, which has scratch memory, with its content.
func describeValue(value codec.Value) any {
	original, isCheckpoint := value.(*checkpoint)
	if !isCheckpoint {
		return value
	}
	fields, state := *original, original.state
	fields.state = nil
	return []any{fields, state.GetThreshold(), state.ListDirectoryChanges(0), state.ListTransactions(), state.HasResolutionMarker(kv.TransactionID{Deadline: 10})}
}

func TestCheckpointAndLogRecordRoundTripAndRejectAnotherVersion(t *testing.T) {
	for original, decoded := range map[codec.Value]codec.Value{
		makeCheckpoint(): newEmptyCheckpoint(), makeCheckpointWithRowGaps(): newEmptyCheckpoint(), makeCheckpointWithRetainedEntries(): newEmptyCheckpoint(),
		makeRecord(4, 11, 13): &logRecord{}, &logRecord{hasFilledRowGaps: true}: &logRecord{},
	} {
		encoded := codec.Append(nil, original)
		if err := codec.Decode(encoded, decoded); err != nil || !bytes.Equal(codec.Append(nil, decoded), encoded) {
			t.Errorf("error=%v decoded=%+v, expected %+v", err, decoded, original)
		}
		// Equal encodings do not show a field that Code omits.
		if actual, expected := describeValue(decoded), describeValue(original); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded=%+v, expected %+v", actual, expected)
		}
		encoded[0]++
		if err := codec.Decode(encoded, decoded); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%T with version=%d: error=%v, expected ErrMalformed", original, encoded[0], err)
		}
	}
}

func FuzzDecodeSnapshotState(f *testing.F) {
	seed := makeCheckpointWithRowGaps()
	f.Add(codec.Append(nil, &snapshotState{appliedState: seed.appliedState, termBoundaries: []wire.EntryID{{Term: 3, Index: 5}}, bases: seed.bases}))
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *snapshotState { return &snapshotState{appliedState: newEmptyCheckpoint().appliedState} })
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add(codec.Append(nil, makeCheckpoint()))
	f.Add(codec.Append(nil, makeCheckpointWithRowGaps()))
	f.Add(codec.Append(nil, makeCheckpointWithRetainedEntries()))
	f.Fuzz(func(t *testing.T, input []byte) { codectest.CheckDecoder(t, input, newEmptyCheckpoint) })
}
