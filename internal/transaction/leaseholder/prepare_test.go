package leaseholder_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// requireFencedStatus requires a rejection that waits for the entry with its fence.
func (g *testGroup) requireFencedStatus(call wire.CallID, expected wire.PrepareStatus) {
	g.t.Helper()
	g.requirePending(call)
	g.applyEntries()
	g.requireStatus(call, expected)
	requireEqual(g.t, "is_fenced", requireResponse[*wire.PrepareResult](g, call).IsFenced, true)
}

func TestRepeatedPrepareGetsTheFirstResponseOnceThatIsReplicated(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makeAdd("alice", 10))
	first := g.sendRequest(prepare)
	g.leaseholder.Flush()
	second := g.sendRequest(prepare)
	g.requirePending(first)
	g.requirePending(second)
	g.applyEntries()
	lockTimestamp := g.requireStatus(first, wire.PrepareReplicated)
	requireEqual(t, "lock_timestamp", g.requireStatus(second, wire.PrepareReplicated), lockTimestamp)
	g.startTerm()
	requireEqual(t, "lock_timestamp", g.replicatePrepare(prepare), lockTimestamp)
	g.sendResolve(prepare, command.MakeCommit(lockTimestamp))
	g.applyEntries()
	g.requireValue("alice", "10")
}

func TestResolvedTransactionTakesNoLockAgain(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makeAdd("alice", 10))
	g.sendResolve(prepare, command.MakeCommit(g.replicatePrepare(prepare)))
	g.applyEntries()
	g.requireStatus(g.sendRequest(prepare), wire.PrepareClosed)
	// A later entry drops the resolution marker, which the deadline replaces.
	g.advanceTime(2 * transactionTimeout)
	g.commitWrites(makePut("bob", "1"))
	requireEqual(t, "has_resolution_marker", g.state.HasResolutionMarker(prepare.Transaction.ID), false)
	g.requireStatus(g.sendRequest(prepare), wire.PrepareClosed)
	g.requireValue("alice", "10")
	requireEqual(t, "is_idle", g.leaseholder.IsIdle(), true)
}

func TestFailedConditionTakesNoLockOfThePrepare(t *testing.T) {
	g := startGroup(t)
	committedAt := g.commitWrites(makePut("bob", "1"))
	staleWrite := makePut("bob", "2")
	staleWrite.Requires, staleWrite.ReadVersion = kv.RequireVersion, committedAt-1
	for _, test := range []struct {
		write    kv.Write
		expected wire.PrepareStatus
	}{{makeInsertion("bob", "2"), wire.PrepareConditionFailed}, {makeAdd("bob", -2), wire.PrepareConditionFailed}, {staleWrite, wire.PrepareConflict}} {
		call := g.sendRequest(g.makePrepare(makePut("alice", "1"), test.write))
		g.requireFencedStatus(call, test.expected)
		requireEqual(t, "key", string(requireResponse[*wire.PrepareResult](g, call).Key), "bob")
		g.requireValue("alice", "")
	}
}

func TestWaitingPrepareIsCheckedAndTimestampedAfterTheCommitOfItsBlocker(t *testing.T) {
	g := startGroup(t)
	holder := g.makePrepare(makePut("alice", "10"))
	commitTimestamp := g.replicatePrepare(holder).Add(time.Second) // Another group's clock is ahead.
	insertion, debit := g.sendRequest(g.makePrepare(makeInsertion("alice", "1"))), g.sendRequest(g.makePrepare(makeAdd("alice", -10)))
	g.applyEntries()
	g.requirePending(insertion)
	g.requirePending(debit)
	g.sendResolve(holder, command.MakeCommit(commitTimestamp))
	g.applyEntries()
	g.requireStatus(insertion, wire.PrepareConditionFailed)
	requireAscending(t, commitTimestamp, g.requireStatus(debit, wire.PrepareReplicated))
}

func TestDebitWaitsForAnOpenAddOnlyIfThatDecidesItsCondition(t *testing.T) {
	for isCommitted, expected := range map[bool]wire.PrepareStatus{true: wire.PrepareConditionFailed, false: wire.PrepareReplicated} {
		g := startGroup(t)
		g.commitWrites(makePut("alice", "100"))
		pending, other := g.makePrepare(makeAdd("alice", -60)), g.makePrepare(makeAdd("alice", -30))
		pending.IsUnstaged, other.IsUnstaged = true, true
		decision := command.MakeCommit(g.replicatePrepare(pending))
		if !isCommitted {
			decision = command.MakeAbort()
		}
		g.replicatePrepare(other)
		g.requireFencedStatus(g.sendRequest(g.makePrepare(makeAdd("alice", -101))), wire.PrepareConditionFailed)
		undecided := g.sendRequest(g.makePrepare(makeAdd("alice", -50)))
		g.applyEntries()
		g.requirePending(undecided)
		g.sendResolve(pending, decision)
		g.applyEntries()
		g.requireStatus(undecided, expected)
	}
}

func TestOnlyAnOlderTransactionWoundsItsBlocker(t *testing.T) {
	g := startGroup(t)
	older, holder, younger := g.makePrepare(makePut("alice", "1")), g.makePrepare(makePut("alice", "2")), g.makePrepare(makePut("alice", "3"))
	g.replicatePrepare(holder)
	youngerCall := g.sendRequest(younger)
	requireEqual(t, "push_count", len(g.pushes), 0)
	olderCall := g.sendRequest(older)
	requireEqual(t, "push_count", len(g.pushes), 1)
	requireEqual(t, "pushed_id", g.pushes[0].ID, holder.Transaction.ID)
	requireEqual(t, "wound_key", string(g.pushes[0].WoundKey), "alice")
	g.sendResolve(holder, command.MakeAbort())
	g.applyEntries()
	g.requireStatus(olderCall, wire.PrepareReplicated)
	g.requirePending(youngerCall)
}

func TestWaitingPrepareEndsAtItsDeadline(t *testing.T) {
	g := startGroup(t)
	g.replicatePrepare(g.makePrepare(makePut("alice", "1")))
	call := g.sendRequest(g.makePrepare(makePut("alice", "2")))
	g.advanceTime(transactionTimeout + time.Second)
	g.requireStatus(call, wire.PrepareClosed)
}

func TestSecondInsertionOfAKeyIsFencedInsteadOfWaiting(t *testing.T) {
	g := startGroup(t)
	first, duplicate := g.makePrepare(makeInsertion("id", "1")), g.makePrepare(makeInsertion("id", "2"))
	g.replicatePrepare(first)
	call := g.sendRequest(duplicate)
	g.requireFencedStatus(call, wire.PrepareConditionFailed)
	g.sendResolve(first, command.MakeAbort())
	g.applyEntries()
	g.requireStatus(g.sendRequest(duplicate), wire.PrepareClosed)
}

func TestReadSpanIsValidatedAndThenBlocksWritesWithinIt(t *testing.T) {
	g := startGroup(t)
	committedAt := g.commitWrites(makePut("bob", "1"))
	stale, current := g.makePrepare(makePut("sum", "0")), g.makePrepare(makePut("sum", "1"))
	stale.ReadSpans, stale.ReadTimestamp = []kv.Span{makeSpan("a", "d")}, committedAt-1
	current.ReadSpans, current.ReadTimestamp = stale.ReadSpans, committedAt
	g.requireFencedStatus(g.sendRequest(stale), wire.PrepareConflict)
	lockTimestamp := g.replicatePrepare(current)
	g.commitWrites(makePut("dave", "1"))
	phantom := g.sendRequest(g.makePrepare(makePut("carol", "1")))
	g.applyEntries()
	g.requirePending(phantom)
	g.sendResolve(current, command.MakeCommit(lockTimestamp))
	g.applyEntries()
	g.requireStatus(phantom, wire.PrepareReplicated)
}

func TestLaterPrepareOfAKeyWinsInEitherOrder(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		g := startGroup(t)
		first := g.makePrepare(makePut("alice", "first"))
		second := &wire.Prepare{Prepare: command.Prepare{Transaction: first.Transaction, Sequence: 2, Writes: []kv.Write{makePut("alice", "second")}}}
		prepares := []*wire.Prepare{first, second}
		if isReversed {
			slices.Reverse(prepares)
		}
		g.sendResolve(first, command.MakeCommit(max(g.replicatePrepare(prepares[0]), g.replicatePrepare(prepares[1]))))
		g.applyEntries()
		g.requireValue("alice", "second")
	}
}

var fullDiskAdmission = leaseholder.Admission{Gate: wire.WriteGate{Refused: wire.ClassPut, Node: 3}, MaxLockBytes: 4 << 10, LockLimitNode: 3}

func TestFullDiskRejectsPutsAndAddsButNotDeletions(t *testing.T) {
	g := startGroup(t)
	g.commitWrites(makePut("alice", "1"))
	g.admission = fullDiskAdmission
	g.requireStatus(g.sendRequest(g.makePrepare(makePut("alice", "2"))), wire.PrepareRefused)
	g.requireStatus(g.sendRequest(g.makePrepare(makeAdd("alice", 1))), wire.PrepareRefused)
	g.commitWrites(kv.Write{Key: []byte("alice"), Effect: kv.EffectDelete})
	g.requireValue("alice", "")
}

func TestFullDiskLimitsTheLocksOfAllTransactions(t *testing.T) {
	g := startGroup(t)
	g.admission = fullDiskAdmission
	makeDelete := func(letter string) *wire.Prepare {
		prepare := g.makePrepare(kv.Write{Key: []byte(letter), Effect: kv.EffectDelete})
		prepare.Writes[0].Key = bytes.Repeat([]byte(letter), 1500-prepare.CountBytes())
		return prepare
	}
	oldest, older, holder, younger := makeDelete("a"), makeDelete("b"), makeDelete("c"), makeDelete("d")
	g.replicatePrepare(holder)
	g.requireStatus(g.sendRequest(younger), wire.PrepareOverloaded)
	g.replicatePrepare(older)
	g.requireStatus(g.sendRequest(oldest), wire.PrepareOverloaded)
}

func TestRequestsAreEvaluatedOnlyUnderALease(t *testing.T) {
	g := startGroup(t)
	holder := g.makePrepare(makePut("alice", "1"))
	g.replicatePrepare(holder)
	waitingPrepare, waitingRead := g.sendRequest(g.makePrepare(makePut("alice", "2"))), g.sendRequest(makeFreshRead("alice"))
	g.hasLease = false
	g.sendResolve(holder, command.MakeAbort())
	for _, call := range []wire.CallID{waitingPrepare, waitingRead, g.sendRequest(g.makePrepare(makePut("bob", "1"))), g.sendRequest(makeFreshRead("bob"))} {
		requireResponse[*wire.Redirect](g, call)
	}
}

func TestNewTermKeepsTheAppliedLocksAndRedirectsAllCallers(t *testing.T) {
	g := startGroup(t)
	applied, lost := g.makePrepare(makePut("alice", "1")), g.makePrepare(makePut("bob", "1"))
	lockTimestamp := g.replicatePrepare(applied)
	g.sendRequest(lost)
	waiting, unapplied := g.sendRequest(makeFreshRead("bob")), g.sendResolve(applied, command.MakeCommit(lockTimestamp))
	g.leaseholder.Flush()
	g.startTerm()
	requireResponse[*wire.Redirect](g, waiting)
	requireResponse[*wire.Redirect](g, unapplied)
	g.requireValue("bob", "")
	read := g.sendRequest(makeFreshRead("alice"))
	g.requirePending(read)
	g.sendResolve(applied, command.MakeCommit(lockTimestamp))
	g.applyEntries()
	g.requireReadValue(read, "1")
}

func TestReadSpanWaitsForAPendingWriteWithinIt(t *testing.T) {
	g := startGroup(t)
	writer, reader := g.makePrepare(makePut("bob", "1")), g.makePrepare(makePut("sum", "0"))
	reader.ReadSpans, reader.ReadTimestamp = []kv.Span{makeSpan("a", "d")}, g.loop.Clock.Now()
	lockTimestamp := g.replicatePrepare(writer)
	call := g.sendRequest(reader)
	g.sendResolve(writer, command.MakeCommit(lockTimestamp))
	g.applyEntries()
	g.requireStatus(call, wire.PrepareConflict)
}
