package leaseholder_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// sendTransactionReads reads key in each of two new transactions.
func (g *testGroup) sendTransactionReads(key string) (calls [2]wire.CallID) {
	for index := range calls {
		read := makeFreshRead(key)
		read.Reader = &g.makePrepare(makePut(key, "")).Transaction
		calls[index] = g.sendRequest(read)
	}
	return calls
}

// requireDistinctReadTimestamps requires value at a different timestamp for each call, strictly between lower and upper.
func (g *testGroup) requireDistinctReadTimestamps(calls [2]wire.CallID, value string, lower, upper hlc.Timestamp) {
	g.t.Helper()
	timestamps := map[hlc.Timestamp]bool{}
	for _, call := range calls {
		g.requireReadValue(call, value)
		timestamp := requireResponse[*wire.ReadResult](g, call).ValidThrough
		requireAscending(g.t, lower, timestamp)
		requireAscending(g.t, timestamp, upper)
		timestamps[timestamp] = true
	}
	requireEqual(g.t, "distinct_timestamp_count", len(timestamps), len(calls))
}

func TestTransactionReadsBelowALaterLockHaveDistinctTimestamps(t *testing.T) {
	g := startGroup(t)
	first := g.makePrepare(makeAdd("alice", 1))
	commitTimestamp := g.replicatePrepare(first)
	reads := g.sendTransactionReads("alice")
	laterLockTimestamp := g.replicatePrepare(g.makePrepare(makeAdd("alice", 2)))
	g.reportCommit(first, commitTimestamp)
	g.requireDistinctReadTimestamps(reads, "1", commitTimestamp, laterLockTimestamp)
}

func TestTransactionReadsAboveALaterLockHaveDistinctTimestampsAfterOneMoreWait(t *testing.T) {
	g := startGroup(t)
	first, second := g.makePrepare(makeAdd("alice", 1)), g.makePrepare(makeAdd("alice", 2))
	g.replicatePrepare(first)
	reads := g.sendTransactionReads("alice")
	secondTimestamp := g.replicatePrepare(second)
	firstTimestamp := g.loop.Clock.Now()
	g.reportCommit(first, firstTimestamp)
	thirdLockTimestamp := g.replicatePrepare(g.makePrepare(makeAdd("alice", 4)))
	g.reportCommit(second, secondTimestamp)
	g.requireDistinctReadTimestamps(reads, "3", firstTimestamp, thirdLockTimestamp)
}
