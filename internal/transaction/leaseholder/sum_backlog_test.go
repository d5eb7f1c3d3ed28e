package leaseholder_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// heldDeltaCount exceeds groupstate.Workspace.GetForcedSumLimit.
const heldDeltaCount = 140_000

// commitAddsBehindPendingAdd returns the pending add of the key "fees", and the timestamp of the last commit.
func (g *testGroup) commitAddsBehindPendingAdd(addCount int) (pending *wire.Prepare, last hlc.Timestamp) {
	pending = g.makePrepare(makeAdd("fees", 1))
	g.replicatePrepare(pending)
	for range addCount {
		last = g.commitWrites(makeAdd("fees", 1))
	}
	return pending, last
}

func (g *testGroup) getStoredSum() int64 {
	sum, _ := g.session.Get([]byte("fees"), hlc.MaxTimestamp).ReadInteger()
	narrowSum, _ := sum.ToInt64()
	return narrowSum
}

func TestEndOfAnOldAddStoresFewSumsPerEntry(t *testing.T) {
	g := startGroup(t)
	pending, last := g.commitAddsBehindPendingAdd(heldDeltaCount)
	g.sendResolve(pending, command.MakeAbort())
	put := g.makePrepare(makePut("fees", "7"))
	put.OneEntry = true
	putCall := g.sendRequest(put)
	g.leaseholder.Flush()
	for storedSum := int64(0); storedSum < heldDeltaCount; storedSum = g.getStoredSum() {
		g.leaseholder.FlushPaced()
		g.applyOldestEntry()
		wideSum, _ := g.session.Get([]byte("fees"), last).ReadInteger()
		sum, _ := wideSum.ToInt64()
		if sum-storedSum > 3000 {
			t.Fatalf("one entry stored sum_count=%d, expected at most 3000", sum-storedSum)
		}
		g.requireValue("fees", strconv.Itoa(heldDeltaCount))
	}
	g.advanceTime(pacing.SweepInterval)
	g.applyEntries()
	g.requireStatus(putCall, wire.PrepareReplicated)
	g.requireValue("fees", "7")
	g.requireReadValue(g.sendRequest(makeSnapshotRead("fees", last)), strconv.Itoa(heldDeltaCount))
}

func TestPutAfterAnOwnAddBehindManyDeltasIsAccepted(t *testing.T) {
	for addCount, expectedStoredSum := range map[int]int64{5000: 0, heldDeltaCount: heldDeltaCount} {
		g := startGroup(t)
		pending, last := g.commitAddsBehindPendingAdd(addCount)
		put := g.makePrepare(makePut("fees", "7"))
		put.Transaction, put.Sequence = pending.Transaction, 2
		call := g.sendRequest(put)
		for g.applyEntries(); g.state.HasSumBacklog(); g.applyEntries() {
			g.leaseholder.FlushPaced()
		}
		g.advanceTime(pacing.SweepInterval)
		g.applyEntries()
		lockTimestamp := g.requireStatus(call, wire.PrepareReplicated)
		requireEqual(t, "stored_sum", g.getStoredSum(), expectedStoredSum)
		g.sendResolve(put, command.MakeCommit(lockTimestamp))
		g.applyEntries()
		g.requireValue("fees", "7")
		g.requireReadValue(g.sendRequest(makeSnapshotRead("fees", last)), strconv.Itoa(addCount))
	}
}

func TestSpentDeltaBudgetRefusesOnlyAddsBehindAnOldAdd(t *testing.T) {
	g := startGroup(t)
	g.leaseholder.DeltaBudgetCount = heldDeltaCount
	pending, _ := g.commitAddsBehindPendingAdd(heldDeltaCount)
	g.advanceTime(time.Second)
	g.requireStatus(g.sendRequest(g.makePrepare(makeAdd("fees", 1))), wire.PrepareOverloaded)
	wound := g.pushes[len(g.pushes)-1]
	requireEqual(t, "is_wounded", wound.ID == pending.Transaction.ID && string(wound.WoundKey) == "fees", true)
	g.replicatePrepare(g.makePrepare(makeAdd("other", 1)))
	g.commitWrites(makeAdd("other", 1))
	g.sendResolve(pending, command.MakeAbort())
	g.applyEntries()
	g.commitWrites(makeAdd("fees", 1))
	g.requireValue("fees", strconv.Itoa(heldDeltaCount+1))
}

func TestDeltasOfOtherGroupsCountTowardTheBudget(t *testing.T) {
	for addCount, expected := range map[int]wire.PrepareStatus{10: wire.PrepareReplicated, 100: wire.PrepareOverloaded} {
		g := startGroup(t)
		g.commitAddsBehindPendingAdd(addCount)
		g.advanceTime(time.Second)
		g.leaseholder.DeltaBudgetCount, g.leaseholder.NodeDeltaCount = heldDeltaCount, heldDeltaCount
		call := g.sendRequest(g.makePrepare(makeAdd("fees", 1)))
		g.applyEntries()
		g.requireStatus(call, expected)
	}
}

func TestWaitForTheSumsBehindAnOwnAddIsNoLockWait(t *testing.T) {
	g := startGroup(t)
	pending, _ := g.commitAddsBehindPendingAdd(heldDeltaCount)
	put := g.makePrepare(makePut("fees", "7"), makePut("other", "7"))
	put.Transaction, put.Sequence = pending.Transaction, 2
	var call wire.CallID
	isWaitingForLock := func() bool { return !g.responses[call][len(g.responses[call])-1].(*wire.Waiting).HasEnded }
	for range 2 {
		call = g.sendRequest(put)
		requireEqual(t, "is_waiting_for_lock", isWaitingForLock(), false)
	}
	g.replicatePrepare(g.makePrepare(makePut("other", "1")))
	for ; g.state.HasSumBacklog(); g.applyEntries() {
		g.leaseholder.FlushPaced()
	}
	g.advanceTime(pacing.SweepInterval)
	requireEqual(t, "is_waiting_for_lock", isWaitingForLock(), true)
}
