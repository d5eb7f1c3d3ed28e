package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const largeLockBytes = 500 << 10

// submitLargeLocks sends one step per lock, each followed by interval.
func (s *script) submitLargeLocks(lockCount int, interval time.Duration) *transaction {
	writer := s.beginTransaction(s.coordinator, bob)
	for index := range lockCount {
		writer.submitWrites(makePut(fmt.Sprint(bob, "/", index), testcheck.MakeRandomText(index, largeLockBytes)))
		s.runFor(interval)
	}
	return writer
}

// The leader gets no report of the pressure, as while one is in transit.
func TestFollowerAppendsOnlyTheLocksThatFitItsDisk(t *testing.T) {
	const freeBytes = 3 << 20
	for name, interval := range map[string]time.Duration{"burst": 5 * time.Millisecond, "checkpointed": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, full, _ := s.getInitialMembers(bob)
			s.reportPressure(wire.PressureNone, leader, full)
			s.setFreeDiskBytes(freeBytes, full)
			firstIndex := s.inspectReplica(bob, full).LastIndex
			writer := s.submitLargeLocks(8, interval)
			s.runFor(quietPeriod)
			if lockBytes := (s.inspectReplica(bob, full).LastIndex - firstIndex) * largeLockBytes; lockBytes == 0 || lockBytes > freeBytes/2+largeLockBytes {
				t.Fatalf("lock_bytes=%d with free_bytes=%d", lockBytes, freeBytes)
			}
			writer.submitCommit().requireCommit()

			s.setFreeDiskBytes(0, full)
			s.waitUntil("the follower has caught up", func() bool {
				return s.inspectReplica(bob, full).AppliedIndex == s.awaitLeaseholder(bob).AppliedIndex
			})
		})
	}
}

func TestFollowersWithoutSpaceAppendTheEntriesOfAFullLeader(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	s.reportPressure(wire.PressureDiskFull, leader, first, second)
	s.setFreeDiskBytes(1, first, second)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, leader)
	var deletes operations
	for index := range 6 {
		deletes = append(deletes, makeDelete(fmt.Sprint(bob, "/", testcheck.MakeRandomText(index, 3000))))
	}
	s.beginTransaction(leader, bob).submitWrites(deletes...)
	s.waitUntil("the locks are replicated", func() bool { return s.awaitLeaseholder(bob).LockCount == len(deletes) })
}

func TestAbortRemovesLocksFromTheCheckpointOfAFullDisk(t *testing.T) {
	s := startScript(t)
	leader, full, _ := s.getInitialMembers(bob)
	s.reportPressure(wire.PressureNone, leader, full)
	s.setFreeDiskBytes(6<<20, full)
	writer := s.submitLargeLocks(1, time.Second)
	s.waitUntil("the checkpoint has the lock", func() bool { return full.CountTableBytes() > largeLockBytes/2 })
	writer.submitRollback()
	s.waitUntil("the checkpoint lacks the lock", func() bool { return full.CountTableBytes() < largeLockBytes/2 })
}

// startScriptWithPostponedCheckpoint makes a voter that the majority needs install 8 large locks, which fit its disk twice, and append an entry.
func startScriptWithPostponedCheckpoint(t *testing.T) (s *script, awaited *simulation.Host, writer *transaction) {
	s = startScript(t)
	leader, awaited, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(13<<20, awaited)
	writer = s.createTransaction(s.coordinator, bob, time.Minute)
	writer.submitWrites(makePuts(bob, 8, testcheck.MakeRandomText(1, largeLockBytes))...)
	s.runFor(quietPeriod)
	crashHosts(other)
	s.waitUntil("the voter has the state", func() bool { return awaited.CountTableBytes() > 4*largeLockBytes })

	// The state now takes its space, so that a second copy would leave none for a merge.
	flushedBytes := awaited.CountFlushedBytes()
	s.setFreeDiskBytes(9<<20, awaited)
	s.reportPressure(wire.PressureNone, leader, awaited)
	s.commitBatch(makeDelete("bob/old"))
	s.runFor(1500 * time.Millisecond)
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 8)
	requireBelow(s, "flushed_bytes", awaited.CountFlushedBytes(), flushedBytes+largeLockBytes)
	return s, awaited, writer
}

func TestAwaitedVoterInstallsAStateThatFitsTwice(t *testing.T) {
	s, awaited, writer := startScriptWithPostponedCheckpoint(t)
	writer.submitRollback()
	s.waitUntil("the checkpoint lacks the locks", func() bool { return awaited.CountTableBytes() < largeLockBytes })
}

func TestRestartKeepsTheEntriesOfAPostponedCheckpoint(t *testing.T) {
	s, awaited, writer := startScriptWithPostponedCheckpoint(t)
	lastIndex := s.inspectReplica(bob, awaited).LastIndex
	crashHosts(awaited)
	s.restartHosts(awaited)
	requireBelow(s, "earlier last_index", lastIndex-1, s.inspectReplica(bob, awaited).LastIndex)
	writer.submitRollback()
	s.awaitLockCount(bob, 0)
}

func TestGroupCommitsWithAVoterThatCannotHoldItsLocks(t *testing.T) {
	s := startScript(t)
	_, awaited, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(6<<20, awaited)
	writer := s.submitLargeLocks(4, quietPeriod)
	crashHosts(other)
	writer.submitRollback()
	s.runFor(2 * stepTimeout)
	var violation error
	if lockCount := s.awaitLeaseholder(bob).LockCount; lockCount > 0 {
		violation = fmt.Errorf("lock_count=%d after the rollback", lockCount)
	}
	s.setFreeDiskBytes(0, awaited)
	s.awaitLockCount(bob, 0)
	testcheck.ExpectFailure(t, "A group waits for a voter without space for its locks", violation)
}
