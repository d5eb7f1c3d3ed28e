package groupstate

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

var counterKeys = []string{"a", "b", "c"}

// commits is the reference model: the committed writes by timestamp.
type commits map[hlc.Timestamp]kv.Write

func (c commits) getVersion(key string, at hlc.Timestamp) kv.Version {
	var version kv.Version
	for _, timestamp := range slices.Sorted(maps.Keys(c)) {
		if write := c[timestamp]; string(write.Key) == key && timestamp <= at {
			version = write.Apply(version)
			version.Timestamp = timestamp
		}
	}
	return version
}

// logStep is an entry and the commits that are resolved once it is applied.
type logStep struct {
	entry   *entry
	commits commits
}

// generateLog returns a log that a leaseholder could write: concurrent adds that
// resolve in any order, and overwrites of keys that have no other lock.
func generateLog(seed uint64) []logStep {
	random, resolved := rand.New(rand.NewPCG(seed, 1)), commits{}
	var log []logStep
	var pending []*command.Lock
	// LockTimestamps are even and commit timestamps odd, as if issued by different nodes.
	var clock hlc.Timestamp
	for len(log) < 80 || len(pending) > 0 {
		clock += 2
		key := counterKeys[random.IntN(len(counterKeys))]
		lock := &command.Lock{LockTimestamp: clock, Prepare: command.Prepare{Transaction: command.Transaction{ID: kv.TransactionID{Deadline: hlc.MaxTimestamp, Nonce: uint64(clock)}}}}
		isAlone := !slices.ContainsFunc(pending, func(other *command.Lock) bool { return string(other.Prepare.Writes[0].Key) == key })
		var decoded command.Command = lock
		switch {
		case len(pending) > 0 && (len(log) >= 80 || random.IntN(12) < len(pending)):
			index := random.IntN(len(pending))
			resolve := &command.Resolve{ID: pending[index].Prepare.Transaction.ID, Decision: command.MakeAbort()}
			timestamp := (pending[index].LockTimestamp + hlc.Timestamp(random.Uint64N(uint64(clock-pending[index].LockTimestamp)))) | 1
			if _, isTaken := resolved[timestamp]; !isTaken && random.IntN(5) > 0 {
				resolve.Decision, resolved[timestamp] = command.MakeCommit(timestamp), pending[index].Prepare.Writes[0]
			}
			decoded, pending = resolve, slices.Delete(pending, index, index+1)
		case isAlone && random.IntN(3) == 0:
			write := kv.Write{Key: []byte(key), Effect: kv.EffectDelete}
			if random.IntN(2) == 0 {
				write.Effect, write.Value = kv.EffectPut, []byte(strconv.Itoa(random.IntN(1000)))
			}
			lock.Prepare.Writes, lock.Prepare.OneEntry, resolved[clock] = []kv.Write{write}, true, write
		default:
			lock.Prepare.Writes = []kv.Write{{Key: []byte(key), Effect: kv.EffectAdd, Delta: int128.FromInt64(random.Int64N(2001) - 1000)}}
			if base, _ := resolved.getVersion(key, clock).ReadInteger(); isAlone && random.IntN(2) == 0 {
				lock.Bases = []command.Base{{Value: base}}
			}
			pending = append(pending, lock)
		}
		log = append(log, logStep{&entry{Threshold: clock, Commands: []command.Command{decoded}}, maps.Clone(resolved)})
	}
	return log
}

func formatRow(key string, version kv.Version) string {
	return fmt.Sprintf("%s=%s@%d exists=%t", key, version.Value, version.Timestamp, version.Exists)
}

// requireSnapshot compares point reads, scans and validation at one timestamp with the model.
func requireSnapshot(t *testing.T, state *State, model commits, at hlc.Timestamp) {
	t.Helper()
	var expectedRows []string
	for _, key := range counterKeys {
		expected := model.getVersion(key, at)
		if actual := state.Get([]byte(key), at); formatRow(key, actual) != formatRow(key, expected) {
			t.Fatalf("timestamp=%d: read %s, expected %s", at, formatRow(key, actual), formatRow(key, expected))
		}
		if expected.Exists {
			expectedRows = append(expectedRows, formatRow(key, expected))
		}
		changedKey, _ := state.FindChangedKey(mvcc.MakeUnlimitedPiece(), []kv.Span{kv.MakePointSpan([]byte(key))}, at)
		isChanged := changedKey != nil
		if newest := model.getVersion(key, hlc.MaxTimestamp).Timestamp; isChanged != (newest > at) {
			t.Fatalf("key=%s with newest version %d: changed=%t after timestamp=%d", key, newest, isChanged, at)
		}
	}
	for _, reverse := range []bool{false, true} {
		var rows []string
		limit := 1 + int(at)%len(counterKeys)
		for remaining, isDone := (kv.Span{}), false; !isDone; {
			piece := &mvcc.Piece{RemainingKeyCount: 1 + int(at)%3}
			state.Scan(piece, remaining, at, reverse, nil, func(key []byte, version kv.Version) bool {
				rows = append(rows, formatRow(string(key), version))
				return len(rows) < limit
			})
			_, remaining = remaining.SplitAfter(piece.LastKey, reverse)
			isDone = piece.LastKey == nil || len(rows) == limit
		}
		if expected := expectedRows[:min(limit, len(expectedRows))]; !slices.Equal(rows, expected) {
			t.Fatalf("timestamp=%d reverse=%t: rows=%q, expected %q", at, reverse, rows, expected)
		}
		slices.Reverse(expectedRows)
	}
}

func TestAddsResolvedInAnyOrderAreExactAtEveryTimestamp(t *testing.T) {
	for seed := range uint64(6) {
		state := openState(t)
		for _, step := range generateLog(seed) {
			state.applyEntry(step.entry)
			for at := range step.entry.Threshold + 2 {
				requireSnapshot(t, state, step.commits, at)
			}
		}
		for state.HasSumBacklog() {
			applyCommands(state)
		}
		if state.counters.table.Count() > 0 || state.transactions.Count() > 0 {
			t.Fatalf("seed=%d: counter_count=%d transaction_count=%d after every resolution", seed, state.counters.table.Count(), state.transactions.Count())
		}
		if state.metrics.GetEventCounts()["add_resolved_out_of_order"] == 0 {
			t.Fatalf("seed=%d resolved no add out of order", seed)
		}
	}
}

// At a restart, the store may already have the rows of entries after the checkpoint.
func TestReplayFromACheckpointReachesTheSameState(t *testing.T) {
	for seed := range uint64(60) {
		log, random := generateLog(seed), rand.New(rand.NewPCG(seed, 2))
		checkpointIndex := random.IntN(len(log))
		crashIndex := checkpointIndex + random.IntN(len(log)-checkpointIndex)
		crashed, reference := openState(t), openState(t)
		var checkpoint []byte
		for index, step := range log[:crashIndex+1] {
			if crashed.applyEntry(step.entry); index == checkpointIndex {
				checkpoint = codec.Append(nil, crashed)
			}
		}
		restored := New(crashed.Workspace)
		if err := codec.Decode(checkpoint, restored); err != nil {
			t.Fatal(err)
		}
		for index, step := range log {
			if reference.applyEntry(step.entry); index > checkpointIndex {
				restored.applyEntry(step.entry)
			}
			if index >= checkpointIndex && !bytes.Equal(codec.Append(nil, restored), codec.Append(nil, reference)) {
				t.Fatalf("seed=%d index=%d: the restored state differs from one that never restarted", seed, index)
			}
		}
		last := log[len(log)-1]
		for at := range last.entry.Threshold + 2 {
			requireSnapshot(t, restored, last.commits, at)
		}
	}
}

// A snapshot omits the rows below the receiver's complete timestamp.
func TestNoVersionIsStoredBelowAnEarlierCompleteTimestamp(t *testing.T) {
	state, log := openState(t), generateLog(1)
	final := log[len(log)-1].commits
	for _, step := range log {
		state.applyEntry(step.entry)
		at := state.GetCompleteTimestamp() - 1
		for _, key := range counterKeys {
			if stored, expected := state.session.Get([]byte(key), at), final.getVersion(key, at); formatRow(key, stored) != formatRow(key, expected) {
				t.Fatalf("timestamp=%d: stored %s, expected the final %s", at, formatRow(key, stored), formatRow(key, expected))
			}
		}
	}
}
