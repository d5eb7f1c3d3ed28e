package replica

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
)

// The follower has the first three entries, and knows only of the first that it is committed.
func TestLaggingFollowerFindsItsCommittedEntriesAfterAnyNumberOfTerms(t *testing.T) {
	var pool memorylog.Pool
	leader, lagging := &Replica{log: memorylog.Make(&pool), matchedIndex: 3}, &Replica{log: memorylog.Make(&pool), commitIndex: 1}
	for index := uint64(1); index <= 5000; index++ {
		entries := []wire.RaftEntry{{Term: index, Index: index}}
		if leader.log.AppendEntries(entries); index <= leader.matchedIndex {
			lagging.log.AppendEntries(entries)
		}
		leader.appliedIndex, leader.appliedTerm = index, index
		leader.recordTermBoundary()
		leader.trimTermBoundaries()
	}
	if index := lagging.findLastCommittedIndex(&snapshotState{appliedState: leader.getAppliedState(), termBoundaries: leader.termBoundaries}); index != 3 {
		t.Fatalf("last_committed_index=%d, expected 3", index)
	}
	leader.matchedIndex = leader.appliedIndex
	if leader.trimTermBoundaries(); len(leader.termBoundaries) != minBoundaryEntryCount {
		t.Fatalf("boundary_entry_count=%d after the follower has caught up, expected %d", len(leader.termBoundaries), minBoundaryEntryCount)
	}
}
