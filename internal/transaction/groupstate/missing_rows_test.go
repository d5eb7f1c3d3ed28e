package groupstate

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/command/commandtest"
)

var (
	// addWithoutBase makes a state read the base from its store.
	addWithoutBase = &command.Lock{LockTimestamp: 10, Prepare: command.Prepare{
		Transaction: command.Transaction{ID: testID}, Writes: []kv.Write{{Key: testKey, Effect: kv.EffectAdd, Delta: int128.FromInt64(5)}},
	}}
	addCommit  = &command.Resolve{ID: testID, Decision: commandtest.MakeDecision(20)}
	testFreeze = &command.Freeze{ID: 2, Target: 2, Spans: kv.MakeSpanSet([]kv.Span{{Start: testKey}})}
)

func openStateWithPendingAdd(t *testing.T) *State {
	state := NewInitial(openState(t).Workspace, []kv.Span{{}})
	state.session.Put(testKey, kv.Version{Timestamp: 1, Exists: true, Value: []byte("100")})
	applyCommands(state, addWithoutBase)
	return state
}

// copyWithoutRows returns the state on an empty store.
func copyWithoutRows(t *testing.T, source *State) *State {
	copied := openState(t)
	if err := codec.Decode(codec.Append(nil, source), copied); err != nil {
		t.Fatal(err)
	}
	copied.MarkRowsMissing(source.ListBases())
	return copied
}

func requireExactSum(t *testing.T, state *State) {
	t.Helper()
	applyCommands(state, addCommit)
	if sum := string(state.Get(testKey, hlc.MaxTimestamp).Value); sum != "105" || state.TakeOmittedSum() {
		t.Errorf("sum=%q, expected 105 without an omission", sum)
	}
}

// A copy stands for a snapshot or a restart, before each of the commands or after the last.
func TestFrozenAddIsExactWithoutRows(t *testing.T) {
	commands := []command.Command{testFreeze, &command.Unfreeze{ID: testFreeze.ID}}
	for firstCopyIndex := range len(commands) + 1 {
		state := openStateWithPendingAdd(t)
		for index, applied := range commands {
			if index >= firstCopyIndex {
				state = copyWithoutRows(t, state)
			}
			applyCommands(state, applied)
		}
		requireExactSum(t, copyWithoutRows(t, state))
	}
}

func TestAdoptedAddReadsItsBaseWhileOtherRowsAreMissing(t *testing.T) {
	source := openStateWithPendingAdd(t)
	applyCommands(source, testFreeze)
	target := New(source.Workspace)
	target.MarkRowsMissing(nil)
	applyCommands(target, &command.Adopt{ID: testFreeze.ID, HandoverState: source.GetOwnership().Frozen.HandoverState})
	requireExactSum(t, target)
}

func TestSumWithoutABaseIsOmittedWhileRowsAreMissing(t *testing.T) {
	defer func() {
		if hasPanicked := recover() != nil; hasPanicked != invariants.Enabled {
			t.Errorf("has_panicked=%t, expected %t", hasPanicked, invariants.Enabled)
		}
	}()
	state := openState(t)
	state.MarkRowsMissing(nil)
	applyCommands(state, addWithoutBase, addCommit)
	if version := state.Get(testKey, hlc.MaxTimestamp); version.Exists || !state.TakeOmittedSum() {
		t.Errorf("version=%+v, expected none and an omission", version)
	}
}
