package leaseholder_test

import (
	"strconv"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// startColdGroup returns a group whose store caches no block, and reads none in the background.
func startColdGroup(t *testing.T) *testGroup {
	return startGroupWithStore(t, mvcc.Options{CacheBytes: 1, TableFilterBytes: 1 << 20, MergesSynchronously: true})
}

func (g *testGroup) flushStore() {
	g.session.Commit()
	testcheck.RequireNoError(g.t, g.store.Flush())
}

func (g *testGroup) countTableReads(run func()) uint64 {
	previousCount := g.store.GetStatistics().TableReadCount
	run()
	return g.store.GetStatistics().TableReadCount - previousCount
}

func TestNewLeaseholderReadsNoTableForInheritedAdds(t *testing.T) {
	g := startColdGroup(t)
	g.commitWrites(makeInsertion("alice", "100"))
	inherited := g.makePrepare(makeAdd("alice", -60))
	commitTimestamp := g.replicatePrepare(inherited)
	g.flushStore()
	requireEqual(t, "table_read_count", g.countTableReads(g.startTerm), 0)

	g.reportCommit(inherited, commitTimestamp)
	excessive := g.sendRequest(g.makePrepare(makeAdd("alice", -41)))
	g.sendResolve(inherited, command.MakeCommit(commitTimestamp))
	g.applyEntries()
	g.requireStatus(excessive, wire.PrepareConditionFailed)
	g.commitWrites(makeAdd("alice", -40))
	g.requireValue("alice", "0")
}

func TestLaterPiecesOfAReadUseItsPreload(t *testing.T) {
	const keyCount = 200
	g, read := startColdGroup(t), &wire.Read{}
	for index := range keyCount {
		write := makePut(strconv.Itoa(index), testcheck.MakeRandomText(index, 1000))
		read.Timestamp, read.Keys = g.commitWrites(write), append(read.Keys, write.Key)
	}
	g.flushStore()
	var preload mvcc.Preload
	for _, key := range read.Keys {
		g.session.PlanGet(&preload, key, read.Timestamp)
	}
	preload.Run()
	requireEqual(t, "table_read_count", g.countTableReads(func() {
		g.session.UsePreload(&preload)
		call := g.sendRequest(read)
		g.session.UsePreload(nil)
		g.requirePending(call)
		for range keyCount {
			g.runBulkTasks()
		}
		requireEqual(t, "version_count", len(requireResponse[*wire.ReadResult](g, call).Versions), keyCount)
	}), 0)
}
