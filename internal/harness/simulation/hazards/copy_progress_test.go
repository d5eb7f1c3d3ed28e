package hazards

import (
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The final comparison of the replicas checks the rows of each test.

// startSlowCopy restarts a follower of bob's group that has missed bulkBytes, and records the rows that it receives.
func startSlowCopy(t *testing.T) (s *script, receiver *simulation.Host, rows *capture) {
	s = startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10, SnapshotChunkBytes: 64 << 10})
	// The group then has two spans, which two sources can share.
	s.handOver(bob+"/25", carol)
	s.handOver(bob+"/26", bob)
	_, receiver, _ = s.getInitialMembers(bob)
	killHosts(receiver)
	s.commitBulkRows()
	s.cluster.Network.BytesPerSecond = slowLinkBytesPerSecond
	rows = s.recordMessages(messages{class: snapshotRows, key: bob, to: receiver})
	s.restartHosts(receiver)
	return s, receiver, rows
}

func countRowBytes(rows *capture) (byteCount int) {
	for _, envelope := range rows.envelopes {
		byteCount += len(envelope.Body.(*wire.SnapshotChunk).Data)
	}
	return byteCount
}

func (s *script) awaitRows(receiver *simulation.Host) {
	s.Helper()
	s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return !s.inspectReplica(bob, receiver).HasRowGaps }))
}

func TestCopyUsesBothPeersAndRepeatsNoKeys(t *testing.T) {
	s, receiver, rows := startSlowCopy(t)
	leader, _, follower := s.getInitialMembers(bob)
	fromLeader := s.recordMessages(messages{class: snapshotRows, key: bob, from: leader, to: receiver})
	fromFollower := s.recordMessages(messages{class: snapshotRows, key: bob, from: follower, to: receiver})
	rows.awaitMessage()
	s.awaitRows(receiver)
	requireBelow(s, "a quarter of the bytes", bulkBytes/4, min(countRowBytes(fromLeader), countRowBytes(fromFollower)))
	requireBelow(s, "row_bytes", countRowBytes(rows), bulkBytes*21/20)
}

func TestCopyOmitsTheRowsThatItsReceiverHasAppliedSinceTheGap(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10, SnapshotChunkBytes: 64 << 10})
	_, receiver, _ := s.getInitialMembers(bob)
	killHosts(receiver)
	// These keys precede the bulk rows, and take more than the first stream.
	const missedRowCount = 4
	const missedValueBytes = 64 << 10
	s.commitBatch(makePuts(bob+"/!", missedRowCount, strings.Repeat("w", missedValueBytes))...)
	s.runFor(time.Second)
	heldRows := s.openRowGap(receiver)
	stateCount := s.countEvents("snapshot_state_installed")
	s.commitBulkRows()
	s.requireEventCount("snapshot_state_installed", stateCount)
	heldRows.releaseMessages()
	s.awaitRows(receiver)

	requireBelow(s, "received_bytes", int(s.countEvents("snapshot_byte_received")), 2*missedRowCount*missedValueBytes+1)
}

func TestCopyOmitsTheRowsThatItsReceiverHasAppliedBetweenTwoGaps(t *testing.T) {
	const missedRowCount, missedValueBytes = 4, 64 << 10
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10, SnapshotChunkBytes: 64 << 10})
	_, receiver, _ := s.getInitialMembers(bob)
	commitMissedRows := func(prefix string) {
		s.commitBatch(makePuts(prefix, missedRowCount, strings.Repeat("w", missedValueBytes))...)
		s.runFor(time.Second)
	}
	killHosts(receiver)
	commitMissedRows(bob + "/!")
	heldRows := s.openRowGap(receiver)
	s.commitBulkRows()
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	stateCount := s.countEvents("snapshot_state_installed")
	reconnect := s.cluster.Network.Isolate(receiver)
	commitMissedRows(bob + "/#")
	s.runFor(stepTimeout)
	reconnect()
	s.waitUntil("another state", func() bool { return s.countEvents("snapshot_state_installed") > stateCount })
	heldRows.dropMessages()
	s.awaitRows(receiver)
	requireBelow(s, "received_bytes", int(s.countEvents("snapshot_byte_received")), 4*missedRowCount*missedValueBytes)
}

// The rate limit delays the first request of each further stream by more than the interval of the probes.
func TestSourceRefusesNoStreamOfASlowMove(t *testing.T) {
	s := startScriptWith(t, simulation.Config{SnapshotChunkBytes: 16 << 10, Settings: directory.Settings{CopyBytesPerSecond: 16 << 10}})
	s.commitBatch(makePuts(bob, 40, testcheck.MakeRandomText(1, 2<<10))...)
	s.waitUntilConverged()
	refusals := s.recordMessages(messages{to: s.observer, class: func(body wire.Message) bool {
		chunk, isChunk := body.(*wire.SnapshotChunk)
		return isChunk && chunk.Type == wire.ChunkRefused
	}})
	s.listReplica(s.observer)
	s.awaitEvent("snapshot_state_installed")
	s.awaitRows(s.observer)
	requireEqual(s, "refusal_count", refusals.countMessages(), 0)
}

func TestCopyIsPacedOnlyWhileTheSyncsOfOneSideAreSlow(t *testing.T) {
	for _, slowSide := range []string{"neither", "sources", "receiver"} {
		t.Run(slowSide, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10, OmitsSchedulingStalls: true})
			leader, receiver, follower := s.getInitialMembers(bob)
			killHosts(receiver)
			s.commitBulkRows()
			rows := s.holdMessages(messages{class: snapshotRows, key: bob, to: receiver})
			s.restartHosts(receiver)
			rows.awaitMessage()
			commitForASecond := func() {
				for endAt := s.cluster.Now() + time.Second; s.cluster.Now() < endAt; {
					s.commitBatch(makeAdd(bob, 1))
				}
			}
			commitForASecond()
			for _, host := range map[string][]*simulation.Host{"sources": {leader, follower}, "receiver": {receiver}}[slowSide] {
				host.SyncDelay += 5 * time.Millisecond
			}
			commitForASecond()
			rows.releaseMessages()
			s.awaitRows(receiver)
			requireEqual(s, "is_paced", s.countEvents("snapshot_chunk_paced") > 0, slowSide != "neither")
		})
	}
}

func TestInterruptedCopyKeepsItsProgress(t *testing.T) {
	for name, interruptCopy := range map[string]func(s *script, receiver *simulation.Host){
		"the receiver crashes": func(s *script, receiver *simulation.Host) {
			crashHosts(receiver)
			s.restartHosts(receiver)
		},
		"both sources crash": func(s *script, _ *simulation.Host) {
			leader, _, follower := s.getInitialMembers(bob)
			crashHosts(leader, follower)
			s.restartHosts(leader, follower)
		},
		"the receiver needs another state": func(s *script, receiver *simulation.Host) {
			stateCount := s.countEvents("snapshot_state_installed")
			s.cluster.Network.BytesPerSecond = 0
			reconnect := s.cluster.Network.Isolate(receiver)
			// These keys are in intervals that are already copied.
			s.commitBatch(makePuts(bob+"/0", bulkBatchRows, strings.Repeat("w", bulkValueBytes))...)
			s.commitBatch(makeDelete(bob + "/0/0"))
			s.runFor(time.Second)
			reconnect()
			s.waitUntil("another state", func() bool { return s.countEvents("snapshot_state_installed") > stateCount })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, receiver, rows := startSlowCopy(t)
			s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return countRowBytes(rows) > bulkBytes*3/4 }))
			interruptCopy(s, receiver)
			requireEqual(s, "has_row_gaps", s.inspectReplica(bob, receiver).HasRowGaps, true)
			s.awaitRows(receiver)
			requireBelow(s, "row_bytes", countRowBytes(rows), bulkBytes*3/2)
		})
	}
}
