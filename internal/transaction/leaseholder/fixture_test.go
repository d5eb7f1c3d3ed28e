package leaseholder_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	groupID       kv.GroupID = 1
	coordinatorID kv.NodeID  = 2
)

// testGroup is a Leaseholder on a replica whose entries commit only with applyEntries.
type testGroup struct {
	t           *testing.T
	loop        *eventlooptest.Loop
	state       *groupstate.State
	store       *mvcc.Store
	session     *mvcc.Session
	services    *leaseholder.Services
	leaseholder *leaseholder.Leaseholder

	hasLease  bool
	admission leaseholder.Admission
	proposed  []proposedEntry
	// responses has all that each call has received, and pushes the other messages.
	responses  map[wire.CallID][]wire.Message
	pushes     []*wire.Push
	lastCallID wire.CallID
}

type proposedEntry struct {
	data             []byte
	acknowledgements []wire.Acknowledgement
	// isDelegated is set if a follower has the acknowledgements.
	isDelegated bool
}

func startGroup(t *testing.T) *testGroup { return startGroupWithStore(t, mvcc.Options{}) }

func startGroupWithStore(t *testing.T, options mvcc.Options) *testGroup {
	options.Directory, options.FS = "store", vfs.NewMem()
	store, err := mvcc.Open(options)
	testcheck.RequireNoError(t, err)
	session := store.NewSession()
	t.Cleanup(func() {
		session.Close()
		testcheck.RequireNoError(t, store.Close())
	})
	g := &testGroup{t: t, store: store, session: session, loop: eventlooptest.New(t), hasLease: true, responses: map[wire.CallID][]wire.Message{}}
	g.loop.Send = g.recordMessage
	g.loop.Clock.Observe(hlc.MakeTimestamp(2_000_000_000_000_000, 1))
	g.state = groupstate.NewInitial(groupstate.NewWorkspace(session, g.loop.Metrics, g.loop.PieceBytes), []kv.Span{{}})
	g.services = &leaseholder.Services{Context: g.loop.Context, Router: router.New(g.loop.Context)}
	g.startTerm()
	return g
}

// startTerm replaces the leaseholder. The entries that are not applied are lost.
func (g *testGroup) startTerm() {
	if g.leaseholder != nil {
		g.leaseholder.Close()
	}
	g.proposed = nil
	g.leaseholder = leaseholder.New(g.services, groupID, g, g.state)
}

// HasLease implements leaseholder.Replica, as do the methods up to AreFollowersHealthy.
func (g *testGroup) HasLease(hlc.Timestamp) bool { return g.hasLease }

func (g *testGroup) Propose(data []byte, acknowledgements []wire.Acknowledgement) {
	g.proposed = append(g.proposed, proposedEntry{data: bytes.Clone(data), acknowledgements: slices.Clone(acknowledgements)})
}

func (g *testGroup) WithdrawAcknowledgement(lockTimestamp hlc.Timestamp) (wire.Acknowledgement, bool) {
	for entryIndex := range g.proposed {
		entry := &g.proposed[entryIndex]
		if index := wire.FindRecentAcknowledgement(entry.acknowledgements, lockTimestamp); index >= 0 && !entry.isDelegated {
			withdrawn := entry.acknowledgements[index]
			entry.acknowledgements = slices.Delete(entry.acknowledgements, index, index+1)
			return withdrawn, true
		}
	}
	return wire.Acknowledgement{}, false
}

func (*testGroup) IsLogExhausted() bool { return false }

func (g *testGroup) UpdateAdmission() *leaseholder.Admission { return &g.admission }
func (g *testGroup) ScheduleFlush()                          {}
func (g *testGroup) IsConfinedTo([]kv.NodeID) bool           { return true }
func (g *testGroup) AreFollowersHealthy() bool               { return true }
func (g *testGroup) GetDisputes() dispute.Set                { return dispute.Set{} }

// copyMessage returns the message as its receiver decodes it, and the bytes that it aliases.
func copyMessage(message wire.Message) (copied wire.Message, encoded []byte) {
	copied, encoded = reflect.New(reflect.TypeOf(message).Elem()).Interface().(wire.Message), codec.Append(nil, message)
	if err := codec.Decode(encoded, copied); err != nil {
		panic(err)
	}
	return copied, encoded
}

func (g *testGroup) recordMessage(_ kv.NodeID, envelope wire.Envelope) {
	message, _ := copyMessage(envelope.Body)
	if push, isPush := message.(*wire.Push); isPush {
		g.pushes = append(g.pushes, push)
	} else {
		g.responses[envelope.CallID] = append(g.responses[envelope.CallID], message)
	}
}

// sendRequest then overwrites the bytes of a borrowed request, as the next frame would (L3).
func (g *testGroup) sendRequest(request wire.Message) wire.CallID {
	g.lastCallID++
	g.loop.Liveness.HandleClockEcho(coordinatorID, wire.ClockEcho{SentAt: g.loop.Now})
	envelope := &wire.Envelope{From: coordinatorID, Group: groupID, CallID: g.lastCallID}
	if prepare, isPrepare := request.(*wire.Prepare); isPrepare {
		request, envelope.CallID = &wire.PrepareBatch{Items: []wire.PrepareItem{{CallID: g.lastCallID, Prepare: *prepare}}}, 0
	}
	var encoded []byte
	envelope.Body, encoded = copyMessage(request)
	if g.leaseholder.Handle(envelope); request.GetKind().IsBorrowed() {
		clear(encoded)
	}
	return g.lastCallID
}

// applyEntries proposes and applies all commands, also those of the requests that this wakes.
func (g *testGroup) applyEntries() {
	for g.leaseholder.Flush(); len(g.proposed) > 0; g.leaseholder.Flush() {
		g.applyOldestEntry()
	}
}

func (g *testGroup) applyOldestEntry() {
	entry := g.proposed[0]
	g.proposed = g.proposed[1:]
	for _, acknowledgement := range entry.acknowledgements {
		g.responses[acknowledgement.CallID] = append(g.responses[acknowledgement.CallID], new(acknowledgement.GetResult()))
	}
	testcheck.RequireNoError(g.t, g.state.Apply(entry.data))
	g.leaseholder.ObserveApplied()
	if event := g.state.TakeHandoverEvent(); event != nil {
		g.leaseholder.ObserveHandover(event)
	}
	g.leaseholder.RetryWoken()
}

func (g *testGroup) advanceTime(duration time.Duration) {
	g.loop.Now += duration
	g.leaseholder.Tick()
}

// listResults omits the notices that the call waits for a lock.
func (g *testGroup) listResults(call wire.CallID) []wire.Message {
	return slices.DeleteFunc(slices.Clone(g.responses[call]), func(m wire.Message) bool { return m.GetKind() == wire.KindWaiting })
}

func (g *testGroup) requirePending(call wire.CallID) {
	g.t.Helper()
	if results := g.listResults(call); len(results) > 0 {
		g.t.Fatalf("call_id=%d has response=%#v, expected none yet", call, results[0])
	}
}

// requireResponse returns the only response to the call.
func requireResponse[Response wire.Message](g *testGroup, call wire.CallID) Response {
	g.t.Helper()
	results := g.listResults(call)
	requireEqual(g.t, "response_count", len(results), 1)
	response, hasType := results[0].(Response)
	if !hasType {
		g.t.Fatalf("response=%#v, expected a %T", results[0], response)
	}
	return response
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func requireAscending(t *testing.T, lower, higher hlc.Timestamp) {
	t.Helper()
	if lower >= higher {
		t.Fatalf("timestamp=%d is not below %d", lower, higher)
	}
}

// requireStatus returns the lock timestamp in the response to a Prepare.
func (g *testGroup) requireStatus(call wire.CallID, expected wire.PrepareStatus) hlc.Timestamp {
	g.t.Helper()
	result := requireResponse[*wire.PrepareResult](g, call)
	requireEqual(g.t, "prepare_status", result.Status, expected)
	return result.LockTimestamp
}

func (g *testGroup) requireReadValue(call wire.CallID, expected string) {
	g.t.Helper()
	requireEqual(g.t, "value", string(requireResponse[*wire.ReadResult](g, call).Versions[0].Value), expected)
}

func (g *testGroup) requireValue(key, expected string) {
	g.t.Helper()
	g.requireReadValue(g.sendRequest(makeFreshRead(key)), expected)
}

const transactionTimeout = 5 * time.Second

// makePrepare starts a transaction, which has a lower priority than all earlier ones.
func (g *testGroup) makePrepare(writes ...kv.Write) *wire.Prepare {
	now := g.loop.Clock.Now()
	id := kv.TransactionID{Deadline: hlc.MakeTimestamp(now.Add(transactionTimeout).Microseconds(), uint32(coordinatorID)), Nonce: uint64(now)}
	return &wire.Prepare{Prepare: command.Prepare{
		Transaction: command.Transaction{ID: id, Incarnation: 1, Priority: now, RecordKey: writes[0].Key}, Sequence: 1, Writes: writes,
	}}
}

// replicatePrepare returns the lock timestamp.
func (g *testGroup) replicatePrepare(prepare *wire.Prepare) hlc.Timestamp {
	g.t.Helper()
	call := g.sendRequest(prepare)
	g.applyEntries()
	return g.requireStatus(call, wire.PrepareReplicated)
}

// commitWrites returns the commit timestamp of a transaction in one entry.
func (g *testGroup) commitWrites(writes ...kv.Write) hlc.Timestamp {
	g.t.Helper()
	prepare := g.makePrepare(writes...)
	prepare.OneEntry = true
	return g.replicatePrepare(prepare)
}

func (g *testGroup) sendResolve(prepare *wire.Prepare, decision command.Decision) wire.CallID {
	return g.sendRequest(&wire.Resolve{Commands: []command.Resolve{{ID: prepare.Transaction.ID, Decision: decision}}})
}

// reportCommit is the coordinator's response to a request for the outcome.
func (g *testGroup) reportCommit(prepare *wire.Prepare, commitTimestamp hlc.Timestamp) {
	g.leaseholder.HandleProgress(&wire.Progress{ID: prepare.Transaction.ID, IsCommitted: true, Timestamp: commitTimestamp})
}

func makePut(key, value string) kv.Write {
	return kv.Write{Key: []byte(key), Value: []byte(value), Effect: kv.EffectPut}
}

func makeInsertion(key, value string) kv.Write {
	write := makePut(key, value)
	write.Requires = kv.RequireAbsent
	return write
}

// makeAdd requires a result of at least 0.
func makeAdd(key string, delta int64) kv.Write {
	return kv.Write{Key: []byte(key), Effect: kv.EffectAdd, Delta: int128.FromInt64(delta), Requires: kv.RequireInteger, Minimum: int128.FromInt64(-delta), Maximum: int128.FromInt64(math.MaxInt32)}
}

func makeFreshRead(key string) *wire.Read {
	return &wire.Read{Keys: [][]byte{[]byte(key)}, Fresh: true}
}

func makeSnapshotRead(key string, at hlc.Timestamp) *wire.Read {
	return &wire.Read{Keys: [][]byte{[]byte(key)}, Timestamp: at}
}

func makeSpan(start, end string) kv.Span { return kv.Span{Start: []byte(start), End: []byte(end)} }

func makeQuery(prepare *wire.Prepare) *wire.Query {
	return &wire.Query{ID: prepare.Transaction.ID, Writes: []command.InFlightWrite{{Key: prepare.GetLocator(), Sequence: prepare.Sequence}}}
}
