package hazards

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestRecoveryOf500WritesCostsOneQueryAndOneResolutionPerGroup(t *testing.T) {
	s := startScript(t)
	prefixes := []string{audit, batch, bob, carol}
	const writesPerGroup = 125
	// No write is acknowledged, so the record lists all 500.
	s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	staging := s.recordMessages(messages{class: prepares, key: alice})
	large := s.beginTransaction(s.coordinator, alice)
	var costs []*capture
	for _, prefix := range prefixes {
		costs = append(costs, s.recordMessages(messages{class: queries, key: prefix}), s.recordMessages(messages{class: resolutions, key: prefix}))
		for _, put := range makePuts(prefix, writesPerGroup, "value") {
			large.submitWrites(put)
		}
	}
	large.submitCommit()
	requireEqual(s, "listed_write_count", len(staging.awaitMessage().(*wire.PrepareBatch).Items[0].Prepare.Staging.InFlight), 500)
	for _, prefix := range prefixes {
		s.awaitLockCount(prefix, writesPerGroup)
	}
	s.awaitRecordCount(alice, 1)
	crashHosts(s.coordinator)

	s.awaitRecordCount(alice, 0)
	s.requireEventCount("recovery_committed", 1)
	for _, cost := range costs {
		requireEqual(s, "message_count of "+cost.selected.key, cost.countMessages(), 1)
		if resolve, isResolve := cost.awaitMessage().(*wire.Resolve); isResolve {
			requireEqual(s, "resolution_count of "+cost.selected.key, len(resolve.Commands), 1)
		}
	}
	for _, prefix := range prefixes {
		requireEqual(s, "row_count", len(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)}).awaitPage().Rows), writesPerGroup)
	}
}

func TestRecoveryCostIsTheSameFor50And500Readers(t *testing.T) {
	for _, readerCount := range []int{50, 500} {
		t.Run(strconv.Itoa(readerCount), func(t *testing.T) {
			s := startScript(t)
			sentPushes := s.recordMessages(messages{class: pushes})
			s.stageTransfer(stepTimeout)
			startedAt := s.cluster.Now()
			var readers []call
			for range readerCount {
				readers = append(readers, s.submitGet(bob))
			}
			s.waitUntil("both leaseholders have pushed", func() bool { return sentPushes.countMessages() >= 2 })
			s.runFor(10 * time.Millisecond)
			s.requireEventCount("lock_wait", uint64(readerCount))
			s.coordinator.Crash(simulation.CrashProcess)

			for _, reader := range readers {
				reader.requireRows("bob=110")
			}
			requireBelow(s, "read_stall", s.cluster.Now()-startedAt, time.Second)
			// The leaseholders of alice and bob each push once, with or without readers.
			s.requireEventCount("push_sent", 2)
			s.requireEventCount("recovery_started", 1)
			s.requireEventCount("recovery_query_sent", 1)
			// The leaseholders of alice and bob each ask at most once.
			requireBelow(s, "recovery_requested", s.countEvents("recovery_requested"), 3)
		})
	}
}

func TestScanOver10000AbandonedIntentsReleasesThemInBatches(t *testing.T) {
	const intentCount = 10_000
	for _, transactionCount := range []int{1, 1000} {
		t.Run(fmt.Sprintf("%d transactions", transactionCount), func(t *testing.T) {
			s := startScript(t)
			for writes := range slices.Chunk(makePuts(bob, intentCount, "value"), intentCount/transactionCount) {
				s.beginTransaction(s.coordinator, alice).submitWrites(writes...)
			}
			s.awaitLockCount(bob, intentCount)
			crashHosts(s.coordinator)
			crashedAt, entryCount := s.cluster.Now(), s.countEvents("entry_proposed")

			requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}).awaitPage().Rows), "")
			s.requireEventCount("lock_wait", 1)
			requireBelow(s, "read_stall", s.cluster.Now()-crashedAt, time.Second)
			requireBelow(s, "entry_count", s.countEvents("entry_proposed")-entryCount, 50)
		})
	}
}

// The crashed coordinator also holds the lease of the records' group.
func TestReadsStallUnderASecondBehind3000StagedTransactions(t *testing.T) {
	const transactionCount, readerCount = 3000, 500
	s := startScript(t)
	coordinator, _, _ := s.getInitialMembers(alice)
	s.holdMessages(messages{class: prepareReplies, to: coordinator})
	s.holdMessages(messages{class: prepares, key: carol})
	// Even transactions are replicated whole. Odd ones lack their write to carol's group.
	targets := []string{bob, carol}
	listKeys := func(index int) (source, target string) {
		return fmt.Sprintf("%s/%d", alice, index), fmt.Sprintf("%s/%d", targets[index%2], index)
	}
	for index := range transactionCount {
		source, target := listKeys(index)
		s.submitBatch(coordinator, makePut(source, "1"), makePut(target, "1"))
	}
	s.awaitRecordCount(alice, transactionCount)
	s.awaitLockCount(bob, transactionCount/2)
	crashHosts(coordinator)
	crashedAt := s.cluster.Now()

	var readers []call
	for index := range readerCount {
		readers = append(readers, s.submitGet(listKeys(index)))
	}
	for index, reader := range readers {
		source, target := listKeys(index)
		reader.requireRows(fmt.Sprintf("%s=%[3]s %[2]s=%[3]s", source, target, []string{"1", "absent"}[index%2]))
	}
	s.awaitRecordCount(alice, 0)
	requireBelow(s, "recovery_duration", s.cluster.Now()-crashedAt, time.Second)
	s.requireEventCount("recovery_started", transactionCount)
	s.requireEventCount("recovery_committed", transactionCount/2)
}
