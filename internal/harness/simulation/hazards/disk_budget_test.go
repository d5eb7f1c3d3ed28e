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
