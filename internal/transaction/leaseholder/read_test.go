package leaseholder_test

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestSnapshotReadWaitsOnlyForLocksAtOrBelowIt(t *testing.T) {
	g := startGroup(t)
	g.commitWrites(makePut("alice", "old"))
	prepare := g.makePrepare(makePut("alice", "new"))
	lockTimestamp := g.replicatePrepare(prepare)
	g.requireReadValue(g.sendRequest(makeSnapshotRead("alice", lockTimestamp-1)), "old")
	belowCommit, atCommit := g.sendRequest(makeSnapshotRead("alice", lockTimestamp)), g.sendRequest(makeSnapshotRead("alice", lockTimestamp+1))
	g.requirePending(belowCommit)
	g.requirePending(atCommit)
	g.sendResolve(prepare, command.MakeCommit(lockTimestamp+1))
	g.requireReadValue(belowCommit, "old")
	g.requireReadValue(atCommit, "new")
}

func TestLockIsTimestampedAboveEveryEarlierRead(t *testing.T) {
	spans := []kv.Span{makeSpan("a", "b")}
	for _, makeRequest := range []func(hlc.Timestamp) wire.Message{
		func(at hlc.Timestamp) wire.Message { return makeSnapshotRead("alice", at) },
		func(at hlc.Timestamp) wire.Message { return &wire.Scan{Span: spans[0], Timestamp: at} },
		func(at hlc.Timestamp) wire.Message { return &wire.Validate{Spans: spans, To: at} },
	} {
		g := startGroup(t)
		at := g.loop.Clock.Now().Add(time.Second)
		g.sendRequest(makeRequest(at))
		requireAscending(t, at, g.commitWrites(makePut("alice", "1")))
	}
}

func TestFreshReadWaitsForAProposedLock(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("alice", "1"))
	prepare.OneEntry = true
	g.sendRequest(prepare)
	read := g.sendRequest(makeFreshRead("alice"))
	g.requirePending(read)
	g.applyEntries()
	g.requireReadValue(read, "1")
}

func TestFreshReadIgnoresALaterAddAndIsValidOnlyBelowIt(t *testing.T) {
	g := startGroup(t)
	earlier := g.makePrepare(makeAdd("alice", 1))
	commitTimestamp := g.replicatePrepare(earlier)
	read := g.sendRequest(makeFreshRead("alice"))
	laterTimestamp := g.replicatePrepare(g.makePrepare(makeAdd("alice", 10)))
	g.sendResolve(earlier, command.MakeCommit(commitTimestamp))
	g.applyEntries()
	g.requireReadValue(read, "1")
	requireAscending(t, requireResponse[*wire.ReadResult](g, read).ValidThrough, laterTimestamp)
}

func TestFreshReadWaitsForALaterAddThatMayCommitBelowItsResult(t *testing.T) {
	g := startGroup(t)
	earlier, later := g.makePrepare(makeAdd("alice", 1)), g.makePrepare(makeAdd("alice", 10))
	g.replicatePrepare(earlier)
	read := g.sendRequest(makeFreshRead("alice"))
	laterTimestamp := g.replicatePrepare(later)
	g.sendResolve(earlier, command.MakeCommit(laterTimestamp.Add(time.Millisecond)))
	g.applyEntries()
	g.requirePending(read)
	g.replicatePrepare(g.makePrepare(makeAdd("alice", 100))) // It does not wait a third time.
	g.sendResolve(later, command.MakeCommit(laterTimestamp))
	g.applyEntries()
	g.requireReadValue(read, "11")
}

func TestScanWaitsOnlyForLocksInThePartThatItReturns(t *testing.T) {
	g := startGroup(t)
	g.commitWrites(makePut("alice", "1"), makePut("carol", "1"))
	insertion := g.makePrepare(makePut("bob", "1"))
	at := g.replicatePrepare(insertion)
	sendScan := func(maxRowCount uint32) wire.CallID {
		return g.sendRequest(&wire.Scan{Span: makeSpan("a", "z"), Timestamp: at, MaxRowCount: maxRowCount, MaxBytes: 1 << 20})
	}
	short, long := sendScan(1), sendScan(2)
	requireEqual(t, "row_count", len(requireResponse[*wire.ScanResult](g, short).Rows), 1)
	g.requirePending(long)
	g.sendResolve(insertion, command.MakeCommit(at))
	g.applyEntries()
	requireEqual(t, "second_key", string(requireResponse[*wire.ScanResult](g, long).Rows[1].Key), "bob")
}

func TestValidationAndClockReadSeeTheCommitOfAPendingLock(t *testing.T) {
	g := startGroup(t)
	from, spans, prepare := g.loop.Clock.Now(), []kv.Span{makeSpan("a", "b")}, g.makePrepare(makePut("alice", "1"))
	commitTimestamp := g.replicatePrepare(prepare).Add(time.Second)
	validation, clockRead := g.sendRequest(&wire.Validate{Spans: spans, From: from, To: commitTimestamp}), g.sendRequest(&wire.ReadClock{Spans: spans})
	g.requirePending(validation)
	g.requirePending(clockRead)
	g.sendResolve(prepare, command.MakeCommit(commitTimestamp))
	g.applyEntries()
	requireEqual(t, "changed_key", string(requireResponse[*wire.ValidateResult](g, validation).ChangedKey), "alice")
	requireAscending(t, commitTimestamp, requireResponse[*wire.ClockResult](g, clockRead).Timestamp)
}

func TestReservingReadBlocksWritersButNotReaders(t *testing.T) {
	g := startGroup(t)
	reserver, read := g.makePrepare(makePut("alice", "1")), makeFreshRead("alice")
	read.Reader, read.Reserve = &reserver.Transaction, true
	g.requireReadValue(g.sendRequest(read), "")
	write := g.sendRequest(g.makePrepare(makePut("alice", "2")))
	g.applyEntries()
	g.requirePending(write)
	g.requireValue("alice", "")
	g.replicatePrepare(reserver)
}

func TestFreshReadDoesNotWaitForAnAddBelowACommitThatBeganAfterIt(t *testing.T) {
	g := startGroup(t)
	earlier, undecided, later := g.makePrepare(makeAdd("alice", 1)), g.makePrepare(makeAdd("alice", 10)), g.makePrepare(makeAdd("alice", 100))
	g.replicatePrepare(earlier)
	read := g.sendRequest(makeFreshRead("alice"))
	commitTimestamp := g.loop.Clock.Now()
	g.advanceTime(time.Millisecond)
	undecidedTimestamp := g.replicatePrepare(undecided)
	g.reportCommit(later, g.replicatePrepare(later))
	g.reportCommit(earlier, commitTimestamp)
	g.requireReadValue(read, "1")
	validThrough := requireResponse[*wire.ReadResult](g, read).ValidThrough
	requireAscending(t, commitTimestamp-1, validThrough)
	requireAscending(t, validThrough, undecidedTimestamp)
}

func TestFreshReadIncludesAnEarlierAddThatCommitsAboveLaterOnes(t *testing.T) {
	g := startGroup(t)
	earlier, undecided, later := g.makePrepare(makeAdd("alice", 1)), g.makePrepare(makeAdd("alice", 10)), g.makePrepare(makeAdd("alice", 100))
	g.replicatePrepare(earlier)
	read := g.sendRequest(makeFreshRead("alice"))
	undecidedTimestamp, laterTimestamp := g.replicatePrepare(undecided), g.replicatePrepare(later)
	g.reportCommit(later, laterTimestamp.Add(2*time.Millisecond))
	g.reportCommit(earlier, laterTimestamp.Add(time.Millisecond))
	g.requirePending(read)
	g.reportCommit(undecided, undecidedTimestamp)
	g.requireReadValue(read, "111")
}
