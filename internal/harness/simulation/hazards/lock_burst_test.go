package hazards

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// makeBurst returns puts that exceed the limit of fillSmallDisk.
func makeBurst(key string) operations { return makePuts(key, 8, testcheck.MakeRandomText(1, 100<<10)) }

// limitLocks makes host report a lower limit of each group's locks than a simulated disk has.
func (s *script) limitLocks(host *simulation.Host, maxBytes uint32) {
	s.rewriteMessages(host, func(body wire.Message) {
		if reply, isReply := body.(*wire.HeartbeatReply); isReply {
			reply.MaxGroupLockBytes = maxBytes
		}
	})
}

// fillSmallDisk makes the disk of host full, but not exhausted.
func (s *script) fillSmallDisk(host *simulation.Host) {
	s.Helper()
	s.limitLocks(host, 512<<10)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, host)
}

func (s *script) awaitAppliedEntries(host *simulation.Host) {
	s.Helper()
	s.waitUntil("the replica has all entries and rows", func() bool {
		inspected := s.inspectReplica(bob, host)
		return inspected.AppliedIndex == s.awaitLeaseholder(bob).AppliedIndex && !inspected.HasRowGaps
	})
}

func TestFullFollowerIsSuspendedWhileTheLocksExceedItsLimit(t *testing.T) {
	s := startScript(t)
	_, full, _ := s.getInitialMembers(bob)
	s.fillSmallDisk(full)
	first := s.beginTransaction(s.coordinator, bob).submitWrites(makeBurst(bob)...)
	s.runFor(quietPeriod)
	lastIndex := s.inspectReplica(bob, full).LastIndex
	s.commitBatch(makeBurst("bob/second")...)
	requireEqual(s, "last_index", s.inspectReplica(bob, full).LastIndex, lastIndex)

	first.submitCommit().requireCommit()
	s.awaitAppliedEntries(full)
}

func TestFullFollowerGetsNoBurstOfMissedEntries(t *testing.T) {
	s := startScript(t)
	_, full, _ := s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, full)
	s.commitBatch(makeBurst(bob)...)
	s.runFor(quietPeriod)
	sent := s.recordMessages(messages{class: appends, to: full, key: bob})
	s.fillSmallDisk(full)
	s.awaitAppliedEntries(full)
	entryBytes := 0
	for _, envelope := range sent.envelopes {
		for _, entry := range envelope.Body.(*wire.Raft).Entries {
			entryBytes += len(entry.Data)
		}
	}
	requireBelow(s, "entry_bytes", entryBytes, 100<<10)
}

func TestFullFollowerThatTheMajorityNeedsLearnsOfReleasedLocks(t *testing.T) {
	s := startScript(t)
	_, full, other := s.getInitialMembers(bob)
	s.fillSmallDisk(full)
	writer := s.beginTransaction(s.coordinator, bob).submitWrites(makeBurst(bob)...)
	s.runFor(quietPeriod)
	s.commitBatch(makeBurst("bob/second")...)
	crashHosts(other)
	writer.submitRollback()
	s.awaitLockCount(bob, 0)
	s.commitBatch(makeDelete("bob/old"))
}

func TestFollowerThatIsNotFullGetsOnlyLocksThatFitItsDisk(t *testing.T) {
	for maxGroupLockBytes, isSuspended := range map[uint32]bool{32 << 10: true, 512 << 10: false} {
		t.Run(fmt.Sprint("max_group_lock_bytes=", maxGroupLockBytes), func(t *testing.T) {
			s := startScript(t)
			_, follower, _ := s.getInitialMembers(bob)
			s.limitLocks(follower, maxGroupLockBytes)
			s.runFor(2 * quietPeriod)
			lastIndex := s.inspectReplica(bob, follower).LastIndex
			writer := s.beginTransaction(s.coordinator, bob).submitWrites(makeBurst(bob)...)
			s.runFor(quietPeriod)
			requireEqual(s, "is_suspended", s.inspectReplica(bob, follower).LastIndex == lastIndex, isSuspended)
			writer.submitCommit().requireCommit()
			s.awaitAppliedEntries(follower)
		})
	}
}
