package leaseholder_test

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func (g *testGroup) sendInspect(prepare *wire.Prepare, isReadOnly bool) wire.CallID {
	return g.sendRequest(&wire.Inspect{ID: prepare.Transaction.ID, RecordKey: prepare.Transaction.RecordKey, IsReadOnly: isReadOnly})
}

func (g *testGroup) sendDecide(prepare *wire.Prepare, decision command.Decision, record *command.Record) wire.CallID {
	return g.sendRequest(&wire.Decide{Decide: command.Decide{ID: prepare.Transaction.ID, RecordKey: prepare.Transaction.RecordKey, Decision: decision, Record: record}})
}

func (g *testGroup) requireOutcome(call wire.CallID, expected wire.Status) {
	g.t.Helper()
	requireEqual(g.t, "status", requireResponse[*wire.Outcome](g, call).Status, expected)
}

func TestQueryOfAnAbsentPrepareRespondsOnlyAfterItsFence(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("alice", "1"))
	query := g.sendRequest(makeQuery(prepare))
	g.requirePending(query)
	g.requireStatus(g.sendRequest(prepare), wire.PrepareClosed)
	g.applyEntries()
	requireEqual(t, "lock_timestamp", requireResponse[*wire.QueryResult](g, query).LockTimestamp, 0)
	g.startTerm()
	g.requireStatus(g.sendRequest(prepare), wire.PrepareClosed)
}

func TestQueryCountsAProposedPrepareOnlyOnceItIsApplied(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("alice", "1"))
	call := g.sendRequest(prepare)
	g.leaseholder.Flush()
	query := g.sendRequest(makeQuery(prepare))
	g.requirePending(query)
	g.applyEntries()
	requireEqual(t, "lock_timestamp", requireResponse[*wire.QueryResult](g, query).LockTimestamp, g.requireStatus(call, wire.PrepareReplicated))
}

func TestFenceRejectsAWaitingPrepare(t *testing.T) {
	g := startGroup(t)
	g.replicatePrepare(g.makePrepare(makePut("alice", "1")))
	prepare := g.makePrepare(makePut("alice", "2"))
	call := g.sendRequest(prepare)
	g.sendRequest(makeQuery(prepare))
	g.requireStatus(call, wire.PrepareClosed)
}

func TestFirstDecisionOfARecordIsFinal(t *testing.T) {
	for expected, value := range map[wire.Status]string{wire.StatusCommitted: "1", wire.StatusAborted: ""} {
		g := startGroup(t)
		prepare := g.makePrepare(makePut("alice", "1"))
		prepare.Staging = &command.Record{}
		first, second := command.MakeCommit(g.replicatePrepare(prepare)), command.MakeAbort()
		if expected == wire.StatusAborted {
			first, second = second, first
		}
		g.requireOutcome(g.sendInspect(prepare, false), wire.StatusStaging)
		calls := []wire.CallID{g.sendDecide(prepare, first, nil), g.sendDecide(prepare, second, nil)}
		g.requirePending(calls[0])
		g.applyEntries()
		g.sendRequest(&wire.Cleanup{Cleanup: command.Cleanup{ID: prepare.Transaction.ID}})
		calls = append(calls, g.sendDecide(prepare, second, nil), g.sendInspect(prepare, false))
		g.applyEntries()
		for _, call := range calls {
			g.requireOutcome(call, expected)
		}
		g.requireValue("alice", value)
		requireEqual(t, "is_idle", g.leaseholder.IsIdle(), true)
	}
}

func TestInspectionWithoutARecordPreventsOne(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("alice", "1"))
	lockTimestamp := g.replicatePrepare(prepare)
	inspection := g.sendInspect(prepare, false)
	g.requirePending(inspection)
	commit := g.sendDecide(prepare, command.MakeCommit(lockTimestamp), &command.Record{})
	g.applyEntries()
	g.requireOutcome(inspection, wire.StatusAborted)
	g.requireOutcome(commit, wire.StatusAborted)
	g.requireValue("alice", "")
}

func TestReadOnlyInspectionIsFinalOnlyWhenNoRecordCanAppear(t *testing.T) {
	g := startGroup(t)
	absent, proposed := g.makePrepare(makePut("alice", "1")), g.makePrepare(makePut("bob", "1"))
	proposed.OneEntry = true
	g.requireOutcome(g.sendInspect(proposed, true), wire.StatusUnknown)
	g.sendRequest(proposed)
	g.leaseholder.Flush()
	g.advanceTime(transactionTimeout + time.Second)
	g.requireOutcome(g.sendInspect(absent, true), wire.StatusAborted)
	g.requireOutcome(g.sendInspect(proposed, true), wire.StatusUnknown)
	g.applyEntries()
	g.requireOutcome(g.sendInspect(proposed, true), wire.StatusCommitted)
}

func TestLockIsTimestampedAboveADecidedCommit(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("alice", "1"))
	commitTimestamp := g.replicatePrepare(prepare).Add(time.Second)
	g.sendDecide(prepare, command.MakeCommit(commitTimestamp), &command.Record{})
	requireAscending(t, commitTimestamp, g.commitWrites(makePut("alice", "2")))
	g.requireValue("alice", "2")
}
