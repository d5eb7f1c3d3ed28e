package leaseholder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// duplicates are two Prepares that insert one key. The younger one also puts a key of its own.
type duplicates struct {
	*testGroup
	older, younger *wire.Prepare
}

func makeDuplicates(t *testing.T) duplicates {
	g := startGroup(t)
	older := g.makePrepare(makeInsertion("request", "older"))
	return duplicates{testGroup: g, older: older, younger: g.makePrepare(makeInsertion("request", "younger"), makePut("other", "younger"))}
}

// proposePrepare ends the entry after prepare.
func (g *testGroup) proposePrepare(prepare *wire.Prepare) wire.CallID {
	call := g.sendRequest(prepare)
	g.leaseholder.Flush()
	return call
}

func TestOlderInsertionRevokesAnUnacknowledgedOne(t *testing.T) {
	for _, hasRecord := range []bool{false, true} {
		for _, isProposed := range []bool{false, true} {
			t.Run(fmt.Sprintf("has_record=%t,is_proposed=%t", hasRecord, isProposed), func(t *testing.T) {
				d := makeDuplicates(t)
				if hasRecord {
					d.younger.Staging = &command.Record{}
				}
				youngerCall := d.sendRequest(d.younger)
				if isProposed {
					d.leaseholder.Flush()
				}
				olderCall := d.sendRequest(d.older)
				d.requirePending(youngerCall)
				d.applyEntries()

				lockTimestamp := d.requireStatus(olderCall, wire.PrepareReplicated)
				d.requireStatus(youngerCall, wire.PrepareConditionFailed)
				requireEqual(t, "is_fenced", requireResponse[*wire.PrepareResult](d.testGroup, youngerCall).IsFenced, true)
				requireEqual(t, "has_younger_state", d.state.HasTransaction(d.younger.Transaction.ID), false)
				d.startTerm()
				d.requireStatus(d.sendRequest(d.younger), wire.PrepareClosed)
				d.sendResolve(d.older, command.MakeCommit(lockTimestamp))
				d.applyEntries()
				d.requireValue("request", "older")
				d.requireValue("other", "")
			})
		}
	}
}

func TestPrepareThatMayBeKnownAsReplicatedIsNotRevoked(t *testing.T) {
	for name, sendYounger := range map[string]func(d duplicates) wire.CallID{
		"a follower has its acknowledgement": func(d duplicates) wire.CallID {
			call := d.proposePrepare(d.younger)
			d.proposed[0].isDelegated = true
			return call
		},
		"it was repeated": func(d duplicates) wire.CallID {
			d.proposePrepare(d.younger)
			return d.sendRequest(d.younger)
		},
		"a query awaits its entry": func(d duplicates) wire.CallID {
			call := d.proposePrepare(d.younger)
			d.sendRequest(makeQuery(d.younger))
			d.leaseholder.Flush()
			return call
		},
		"it is applied before its acknowledgement": func(d duplicates) wire.CallID {
			call := d.proposePrepare(d.younger)
			d.leaseholder.MeasureConsensus(func(time.Duration) {})
			d.leaseholder.Flush()
			d.proposed[0].acknowledgements, d.proposed[1].acknowledgements = nil, d.proposed[0].acknowledgements
			d.applyOldestEntry()
			return call
		},
		"it is unstaged": func(d duplicates) wire.CallID {
			d.younger.IsUnstaged = true
			return d.proposePrepare(d.younger)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := makeDuplicates(t)
			youngerCall := sendYounger(d)
			olderCall := d.sendRequest(d.older)
			d.applyEntries()
			d.requireStatus(youngerCall, wire.PrepareReplicated)
			d.requirePending(olderCall)
			requireEqual(t, "has_younger_state", d.state.HasTransaction(d.younger.Transaction.ID), true)
		})
	}
}

// revokeAfterEntry leaves the younger Lock applied, and its revocation only proposed.
func (d duplicates) revokeAfterEntry() {
	d.proposePrepare(d.younger)
	d.proposePrepare(d.older)
	d.applyOldestEntry()
	requireEqual(d.t, "has_younger_state", d.state.HasTransaction(d.younger.Transaction.ID), true)
}

func TestRevokedPrepareIsNotReportedAsReplicated(t *testing.T) {
	d := makeDuplicates(t)
	d.revokeAfterEntry()
	query, repeat := d.sendRequest(makeQuery(d.younger)), d.sendRequest(d.younger)
	d.requirePending(query)
	d.applyEntries()
	requireEqual(t, "lock_timestamp", requireResponse[*wire.QueryResult](d.testGroup, query).LockTimestamp, 0)
	d.requireStatus(repeat, wire.PrepareConditionFailed)
	requireEqual(t, "is_fenced", requireResponse[*wire.PrepareResult](d.testGroup, repeat).IsFenced, false)
}

func TestRecoveryCannotCommitARevokedRecord(t *testing.T) {
	d := makeDuplicates(t)
	d.younger.Staging = &command.Record{}
	d.revokeAfterEntry()
	transaction := d.younger.Transaction
	decide := d.sendRequest(&wire.Decide{Decide: command.Decide{
		ID: transaction.ID, RecordKey: transaction.RecordKey, Decision: command.MakeCommit(d.loop.Clock.Now()), IsRecovery: true,
	}})
	d.applyEntries()
	requireEqual(t, "status", requireResponse[*wire.Outcome](d.testGroup, decide).Status, wire.StatusAborted)
	d.requireValue("other", "")
}

func TestRevokedLockBlocksReadsBecauseItsRevocationMayBeLost(t *testing.T) {
	d := makeDuplicates(t)
	d.revokeAfterEntry()
	d.requirePending(d.sendRequest(makeFreshRead("other")))
	d.startTerm()
	repeat := d.sendRequest(d.younger)
	d.applyEntries()
	d.sendResolve(d.younger, command.MakeCommit(d.requireStatus(repeat, wire.PrepareReplicated)))
	d.applyEntries()
	d.requireValue("request", "younger")
	d.requireValue("other", "younger")
}
