package hazards

import (
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// smallLogs makes a few kilobytes of writes enough for a snapshot in many chunks,
// and for checkpoints that truncate the log.
var smallLogs = simulation.Config{RetainedLogBytes: 1 << 10, SnapshotChunkBytes: 1 << 10, CheckpointLogBytes: 16 << 10, SegmentBytes: 16 << 10}

var quickRepair = simulation.Config{Settings: directory.Settings{RepairDelay: time.Second}}

const fillRowCount = 20

// fillGroup commits 40 KB to bob's group, one row per entry.
func (s *script) fillGroup() {
	s.Helper()
	for _, put := range makePuts(bob, fillRowCount, strings.Repeat("v", 2000)) {
		s.commitBatch(put)
	}
}

// requireFilledReplica reads the rows of fillGroup from the host's own replica.
func (s *script) requireFilledReplica(host *simulation.Host) {
	s.Helper()
	s.transferLease(bob, host)
	requireEqual(s, "row_count", len(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}).awaitPage().Rows), fillRowCount)
}

// Only the leader and the damaged follower had the last commit.
func TestReplicaThatLostDataElectsNobody(t *testing.T) {
	for name, damage := range map[string]func(*simulation.Host, simulation.Disk){
		"empty disk":  func(host *simulation.Host, _ simulation.Disk) { host.Wipe() },
		"older disk":  (*simulation.Host).RestoreDisk,
		"corrupt log": func(host *simulation.Host, _ simulation.Disk) { host.CorruptLog() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, damaged, lagging := s.getInitialMembers(bob)
			oldID, olderDisk := damaged.GetID(), damaged.CopyDisk()
			appends := s.holdMessages(messages{class: replication, key: bob, to: lagging})
			s.commitBatch(makeAdd(bob, 10))
			s.runFor(quietPeriod) // Heartbeats tell the lagging follower how far the other's log reached.
			requireBelow(s, "lagging_index", s.inspectReplica(bob, lagging).LastIndex, s.inspectReplica(bob, damaged).LastIndex)
			crashHosts(leader)
			appends.dropMessages()
			damage(damaged, olderDisk)
			damaged.Restart()
			s.waitUntil("the node joins under a new ID", func() bool { return damaged.GetID() > oldID })

			s.runFor(2 * time.Second)
			s.submitGet(bob).requireError(reasonUnavailable)
			s.healFaults()
			s.transferLease(bob, lagging)
			s.requireBalances(100, 110)
		})
	}
}

func TestLaggingReplicaReceivesASnapshotWithLocks(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	lostChunks := s.holdMessages(messages{class: snapshotRows, key: bob})
	lagging.Restart()
	lostChunks.awaitMessage()
	lostChunks.dropMessages()
	s.awaitEvent("snapshot_installed")

	s.requireFilledReplica(lagging)
	requireEqual(s, "lock_count", s.inspectReplica(bob, lagging).LockCount, 1)
	open.submitCommit().requireCommit()
	s.requireBalances(90, 110)
}

// An import waits for flushes, and a key list may delete millions of keys.
func TestSnapshotOutlastsAnImportThatExceedsTheChunkTimeout(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 1 << 10})
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	lagging.BackgroundDelay = 8 * time.Second
	lagging.Restart()
	s.requireSuccess(s.cluster.RunUntil(time.Minute, func() bool { return s.countEvents("snapshot_installed") > 0 }))
	lagging.BackgroundDelay = 0
	s.waitUntilConverged()
	s.requireFilledReplica(lagging)
}

func TestPowerLossDuringASnapshotInstallLosesNothing(t *testing.T) {
	for name, awaitCrashPoint := range map[string]func(*script, *simulation.Host){
		"rows flushed without the last": func(s *script, receiver *simulation.Host) {
			lastChunk := s.holdMessages(messages{class: matchChunkType(wire.ChunkLastRows), key: bob})
			lastChunk.awaitMessage()
			lastChunk.dropMessages()
			receiver.FlushStore()
		},
		"installed but not flushed": func(s *script, receiver *simulation.Host) {
			s.recordMessages(messages{class: snapshotEnds, key: bob}).awaitMessage()
			s.stallDisk(receiver)
			s.waitUntil("the snapshot is applied", func() bool { return s.inspectReplica(bob, receiver).AppliedIndex > fillRowCount })
			s.requireEventCount("snapshot_state_installed", 0)
		},
		"state acknowledged": func(s *script, _ *simulation.Host) { s.awaitEvent("snapshot_sent") },
		"rows flushed":       func(s *script, _ *simulation.Host) { s.awaitEvent("snapshot_installed") },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallLogs)
			_, receiver, _ := s.getInitialMembers(bob)
			crashHosts(receiver)
			s.fillGroup()
			s.runFor(quietPeriod)
			receiver.Restart()
			awaitCrashPoint(s, receiver)
			crashHosts(receiver)

			s.healFaults()
			s.requireFilledReplica(receiver)
		})
	}
}

// The log alone has a gap where the snapshot was. No peer is needed to detect it.
func TestStoreRolledBackToBeforeASnapshotIsRejectedAtRestart(t *testing.T) {
	// A checkpoint between the copy and the crash would expose the rollback too.
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallLogs.RetainedLogBytes})
	_, receiver, _ := s.getInitialMembers(bob)
	crashHosts(receiver)
	s.fillGroup()
	s.runFor(quietPeriod)
	receiver.Restart()
	olderDisk := receiver.CopyDisk()
	s.awaitEvent("snapshot_installed")
	s.waitUntilConverged()
	s.requireEventCount("log_truncated", 0)

	receiver.RestoreDisk(receiver.CopyDisk().WithStoreOf(olderDisk))
	receiver.Restart()
	requireEqual(s, "node_id", receiver.GetID(), 0)
	s.healFaults()
	s.requireBalances(100, 100)
}

// Each round tears the log at a later output, with checkpoints in between.
func TestPowerLossDuringWritesAndTruncationKeepsEveryAcknowledgedCommit(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, firstFollower, secondFollower := s.getInitialMembers(bob)
	replicas := []*simulation.Host{leader, firstFollower, secondFollower}
	isRunning := func(host *simulation.Host) bool { return host.GetNode() != nil }
	balance := 100
	for round := range 12 {
		for _, host := range replicas {
			host.ArmCrash(10+7*round, simulation.CrashTornWrite)
		}
		var credits []*transaction
		s.waitUntil("all replicas crash", func() bool {
			if len(credits) == 0 || credits[len(credits)-1].IsDone() {
				credits = append(credits, s.submitBatch(s.rival, makeAdd(bob, 1), makePut(carol, strings.Repeat("v", 4000))))
			}
			return !slices.ContainsFunc(replicas, isRunning)
		})
		s.healFaults()
		for _, credit := range credits {
			if response := credit.awaitResponse(); response.GetCommitBatch() != nil {
				balance++
			} else if response.GetError().GetReason() == reasonAmbiguous && credit.queryOutcome().awaitSuccess().GetGetOutcome().Outcome == outcomeCommitted {
				balance++
			}
		}
		s.requireBalances(100, balance)
	}
	s.requireEvent("log_truncated")
}

func TestReplicasOfADeadNodeAreRebuiltInItsZone(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	dead, survivor, _ := s.getInitialMembers(bob)
	s.fillGroup()
	dead.Destroy()
	s.commitBatch(makeTransfer(10)...)
	s.waitUntilConverged()
	s.requireEvent("snapshot_installed")

	// The group now tolerates the loss of another initial member.
	replicas := s.inspectReplicas(bob)
	replacement := replicas[slices.IndexFunc(replicas, func(replica simulation.Replica) bool { return replica.Host.Zone == dead.Zone })].Host
	crashHosts(survivor)
	s.commitBatch(makeTransfer(10)...)
	s.requireFilledReplica(replacement)
	s.requireBalances(80, 120)
}
