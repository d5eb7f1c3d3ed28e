package leaseholder_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func (g *testGroup) reserveKey(prepare *wire.Prepare, key string) {
	g.t.Helper()
	read := makeFreshRead(key)
	read.Reader, read.Reserve = &prepare.Transaction, true
	requireResponse[*wire.ReadResult](g, g.sendRequest(read))
}

// sweepStaleTransaction leaves the recovery of the transaction without a response.
func (g *testGroup) sweepStaleTransaction(prepare *wire.Prepare) {
	g.leaseholder.HandleStale(&wire.Stale{ID: prepare.Transaction.ID})
	g.advanceTime(pacing.WatchDelay)
}

func (g *testGroup) handOverSpan(span kv.Span) {
	const handoverID = 2
	g.leaseholder.ProposeHandover(&command.Freeze{ID: handoverID, Target: 2, Spans: kv.MakeSpanSet([]kv.Span{span})})
	g.applyEntries()
	g.leaseholder.ProposeHandover(&command.Unfreeze{ID: handoverID, IsAccepted: true})
	g.applyEntries()
}

func TestDebitOfAStaleTransactionBoundsOtherAddsAfterItsReservationEnds(t *testing.T) {
	// A delta of 0 stands for the reservation. Each add replaces the earlier one.
	for name, deltas := range map[string][]int64{"add first": {-60, 0}, "reservation first": {0, -60}, "replaced add": {-10, 0, -60}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t)
			g.commitWrites(makePut("alice", "100"))
			stale := g.makePrepare(makeAdd("alice", 0))
			for _, delta := range deltas {
				if delta == 0 {
					g.reserveKey(stale, "alice")
					continue
				}
				stale.Sequence, stale.Writes[0] = stale.Sequence+1, makeAdd("alice", delta)
				g.replicatePrepare(stale)
			}
			covered := g.sendRequest(g.makePrepare(makeAdd("alice", -40)))
			g.applyEntries()
			g.requirePending(covered)
			g.sweepStaleTransaction(stale)
			overdraft := g.sendRequest(g.makePrepare(makeAdd("alice", -1)))
			g.applyEntries()
			g.requireStatus(covered, wire.PrepareReplicated)
			g.requirePending(overdraft)
			g.sendResolve(stale, command.MakeAbort())
			g.applyEntries()
			g.requireStatus(overdraft, wire.PrepareReplicated)
		})
	}
}

func TestConditionOfAStaleTransactionIsSharedAfterItsReservationEnds(t *testing.T) {
	g, condition := startGroup(t), kv.Write{Key: []byte("alice"), Requires: kv.RequireAbsent}
	stale := g.makePrepare(condition)
	g.replicatePrepare(stale)
	g.reserveKey(stale, "alice")
	g.sweepStaleTransaction(stale)
	g.commitWrites(condition)
	put := g.sendRequest(g.makePrepare(makePut("alice", "1")))
	g.applyEntries()
	g.requirePending(put)
}

func TestUnfinishedValidationOfAStaleTransactionLosesItsSpanLocks(t *testing.T) {
	g := startGroup(t)
	g.leaseholder.PieceKeyCount = 1
	g.commitWrites(makePut("b1", "1"), makePut("b2", "1"), makePut("b3", "1"))
	stale := g.makePrepare(makePut("alice", "1"))
	g.replicatePrepare(stale)
	stale.Sequence, stale.Writes, stale.ReadSpans, stale.ReadTimestamp = 2, nil, []kv.Span{makeSpan("b", "c")}, g.loop.Clock.Now()
	validation := g.sendRequest(stale)
	put := g.sendRequest(g.makePrepare(makePut("b1", "2")))
	g.sweepStaleTransaction(stale)
	g.applyEntries()
	g.requirePending(put) // The paused validation still depends on its locks.
	g.leaseholder.RedirectCallers()
	requireResponse[*wire.Redirect](g, validation)
	g.sweepStaleTransaction(stale)
	g.commitWrites(makePut("b1", "2"))
}

func TestHandoverKeepsSpanReservationsApartFromPreparedSpans(t *testing.T) {
	g := startGroup(t)
	stale := g.makePrepare(makePut("alice", "1"))
	requireResponse[*wire.ClockResult](g, g.sendRequest(&wire.ReadClock{Reader: &stale.Transaction, Spans: []kv.Span{makeSpan("b", "d")}, Reserve: true}))
	stale.ReadSpans, stale.ReadTimestamp = []kv.Span{makeSpan("b", "c")}, g.loop.Clock.Now()
	g.replicatePrepare(stale)
	g.handOverSpan(makeSpan("x", "y"))
	g.sweepStaleTransaction(stale)
	put := g.sendRequest(g.makePrepare(makePut("bob", "1")))
	g.commitWrites(makePut("carol", "1"))
	g.requirePending(put)
}

func TestStaleTransactionWhoseWritesHaveMovedIsFreedWithItsReservation(t *testing.T) {
	g := startGroup(t)
	stale := g.makePrepare(makePut("bob", "1"))
	g.replicatePrepare(stale)
	g.reserveKey(stale, "alice")
	g.handOverSpan(makeSpan("b", "c"))
	g.sweepStaleTransaction(stale)
	requireEqual(t, "is_idle", g.leaseholder.IsIdle(), true)
}
