package groupstate

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

var (
	testKey = []byte("key")
	testID  = kv.TransactionID{Deadline: 1000, Nonce: 1}
)

func openState(t testing.TB) *State {
	t.Helper()
	store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	session := store.NewSession()
	t.Cleanup(func() {
		session.Close()
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	return New(NewWorkspace(session, metrics.New(), 1<<10))
}

// entry is the decoded form of a log entry.
type entry struct {
	Threshold hlc.Timestamp
	Commands  []command.Command
}

func (s *State) applyEntry(e *entry) {
	var builder command.EntryBuilder
	for _, decoded := range e.Commands {
		builder.AddCommand(decoded)
	}
	if err := s.Apply(builder.Finish(e.Threshold)); err != nil {
		panic(err)
	}
}

func applyCommands(state *State, commands ...command.Command) {
	state.applyEntry(&entry{Commands: commands})
}

func makePutLock(sequence command.Sequence, value string, staging *command.Record) *command.Lock {
	return &command.Lock{LockTimestamp: 10, Prepare: command.Prepare{
		Transaction: command.Transaction{ID: testID, RecordKey: testKey}, Sequence: sequence, Staging: staging,
		Writes: []kv.Write{{Key: testKey, Effect: kv.EffectPut, Value: []byte(value)}},
	}}
}

func TestFirstDecisionOnARecordIsFinal(t *testing.T) {
	for _, commitTimestamps := range [][]hlc.Timestamp{{20, 0, 30}, {0, 20}} {
		for _, isCleanedUp := range []bool{false, true} {
			state := openState(t)
			// A cleanup must not delete a record that is still STAGING.
			applyCommands(state, makePutLock(1, "value", &command.Record{}), &command.Cleanup{ID: testID})
			for _, commitTimestamp := range commitTimestamps {
				applyCommands(state, &command.Decide{ID: testID, RecordKey: testKey, Decision: commandtest.MakeDecision(commitTimestamp)})
				if isCleanedUp {
					applyCommands(state, &command.Cleanup{ID: testID})
				}
			}
			outcome, _ := state.GetOutcome(testKey, testID)
			if version := state.Get(testKey, hlc.MaxTimestamp); outcome != commitTimestamps[0] || version.Timestamp != outcome {
				t.Errorf("decisions=%v cleaned_up=%t: outcome=%d version=%+v", commitTimestamps, isCleanedUp, outcome, version)
			}
		}
	}
}

func TestLockOfACompressedEntryOutlivesTheDecodersBuffer(t *testing.T) {
	state, value := openState(t), strings.Repeat("a", 20_000)
	applyCommands(state, makePutLock(1, value, nil))
	other := makePutLock(1, strings.Repeat("b", len(value)), nil)
	other.Prepare.Transaction.ID.Nonce++
	applyCommands(state, other, &command.Resolve{ID: testID, Decision: command.MakeCommit(20)})
	if actual := state.Get(testKey, 20).Value; string(actual) != value {
		t.Errorf("value=%.20q with value_bytes=%d, expected that of the first lock", actual, len(actual))
	}
}

func TestHighestSequenceWinsInEitherLogOrder(t *testing.T) {
	first, second := makePutLock(1, "first", nil), makePutLock(2, "second", nil)
	for _, locks := range [][]command.Command{{first, second}, {second, first}} {
		state := openState(t)
		applyCommands(state, append(locks, &command.Resolve{ID: testID, Decision: command.MakeCommit(20)})...)
		if version := state.Get(testKey, 20); string(version.Value) != "second" {
			t.Errorf("value=%q, expected \"second\"", version.Value)
		}
	}
}

func TestResolutionMarkerLastsUntilTheThresholdPassesTheDeadline(t *testing.T) {
	for _, decoded := range []command.Command{&command.Fence{ID: testID}, &command.Resolve{ID: testID, Decision: command.MakeAbort()}, &command.Decide{ID: testID, Decision: command.MakeAbort()}} {
		state := openState(t)
		state.applyEntry(&entry{Threshold: testID.Deadline, Commands: []command.Command{decoded}})
		isKeptAtDeadline := state.HasResolutionMarker(testID)
		state.applyEntry(&entry{Threshold: testID.Deadline.Add(2 * time.Second)})
		if !isKeptAtDeadline || state.HasResolutionMarker(testID) {
			t.Errorf("%T: marker=%t at the deadline and %t after it", decoded, isKeptAtDeadline, state.HasResolutionMarker(testID))
		}
	}
}

func TestOnlyTheFirstUpdateToTheNextDirectoryVersionApplies(t *testing.T) {
	state := New(NewWorkspace(nil, nil, 1<<10))
	makeUpdate := func(version, clusterID uint64) *command.UpdateDirectory {
		return &command.UpdateDirectory{Version: version, Change: (&directory.Directory{Version: version, ClusterID: clusterID}).EncodeFullChange()}
	}
	first := makeUpdate(2, 1)
	applyCommands(state, makeUpdate(3, 1), first, makeUpdate(2, 2))
	if changes := state.ListDirectoryChanges(0); len(changes) != 1 || !bytes.Equal(changes[0], first.Change) {
		t.Fatalf("changes=%x, expected only %x", changes, first.Change)
	}
}

func FuzzDecodeState(f *testing.F) {
	state := openState(f)
	applyCommands(state, makePutLock(1, "value", &command.Record{LockKeys: [][]byte{testKey}}))
	for index, step := range generateLog(1) {
		if state.applyEntry(step.entry); index%20 == 0 {
			f.Add(codec.Append(nil, state))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		codectest.CheckDecoder(t, input, func() *State { return New(nil) })
	})
}

func TestStoredThresholdStaysAtTheFreezeUntilTheUnfreeze(t *testing.T) {
	state := NewInitial(openState(t).Workspace, []kv.Span{{}})
	freeze := &command.Freeze{ID: 2, Target: 2, Spans: kv.MakeSpanSet([]kv.Span{{Start: testKey}})}
	for index, step := range []struct {
		entry    entry
		expected hlc.Timestamp
	}{
		{entry{Threshold: 10}, 10},
		{entry{Threshold: 20, Commands: []command.Command{freeze}}, 10},
		{entry{Threshold: 30}, 10},
		{entry{Threshold: 40, Commands: []command.Command{&command.Unfreeze{ID: 2, IsAccepted: true}}}, 40},
	} {
		if state.applyEntry(&step.entry); state.GetStoredThreshold() != step.expected {
			t.Errorf("stored_threshold=%d after entry %d, expected %d", state.GetStoredThreshold(), index, step.expected)
		}
	}
}
