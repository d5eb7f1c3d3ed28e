package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Only the durable ceiling remembers the read: no log entry, running node or wall
// clock is as late.
func TestWriteAfterARestartIsAboveEveryEarlierRead(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"leader and follower restart": true, "only followers restart": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			setWallClocks := func(offset time.Duration) {
				for _, host := range s.cluster.Hosts {
					host.WallClockOffset = offset
				}
			}
			before := s.submitGet(bob).requireRows("bob=100")
			setWallClocks(time.Hour)
			s.runFor(2 * time.Second)
			readTimestamp := s.submitGet(bob).requireRows("bob=100")
			requireBelow(s, "earlier_timestamp plus the step", before.Add(time.Hour), readTimestamp)
			crashHosts(s.cluster.Hosts...)
			setWallClocks(0)

			leader, firstFollower, partner := s.getInitialMembers(bob)
			if restartsLeader {
				partner = leader
			}
			s.restartHosts(firstFollower, partner)
			s.awaitLeaseholder(bob)
			requireBelow(s, "read_timestamp", readTimestamp, s.submitBatch(firstFollower, makeAdd(bob, 1)).requireCommit())
		})
	}
}

// The leader serves a read just below its ceiling, and no other node hears of it.
func TestSuccessorWithASlowerClockStartsAboveTheLastRead(t *testing.T) {
	s := startScript(t)
	leader, successor, _ := s.getInitialMembers(bob)
	ceiling := s.recordMessages(messages{class: heartbeatReplies, from: successor, to: leader}).awaitPromise()
	s.runFor(5 * time.Millisecond)
	s.partitionHost(leader, s.cluster.Hosts...)
	readTimestamp := ceiling.Add(-time.Millisecond)
	served := s.recordMessages(messages{class: readReplies, from: leader})
	read := wire.Envelope{Group: s.findGroup(bob), CallID: 1, Body: &wire.Read{Keys: [][]byte{[]byte(bob)}, Timestamp: readTimestamp}}
	s.injectFrame(s.observer, leader, readTimestamp, read)
	served.awaitMessage()
	requireBelow(s, "successor_clock", successor.GetNode().ReadClusterTime(), readTimestamp)
	crashHosts(leader)

	elected := s.awaitLeaseholder(bob).Host
	requireBelow(s, "read_timestamp", readTimestamp, elected.GetNode().ReadClusterTime())
	requireBelow(s, "read_timestamp", readTimestamp, s.submitBatch(elected, makeAdd(bob, 1)).requireCommit())
}

func TestOneWallClockAYearAheadExpiresNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, hostIndex := range map[string]int{"leaseholder of the record": 0, "follower": 1, "observer": 8} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
			commitTimestamp := transfer.requireCommit()
			s.cluster.Hosts[hostIndex].WallClockOffset = year
			s.runFor(3 * time.Second)

			requireBelow(s, "cluster_time_elapsed", s.commitBatch(makeTransfer(10)...).Sub(commitTimestamp), 4*time.Second)
			transfer.queryOutcome().requireOutcome(outcomeCommitted)
			s.submitGetAt(commitTimestamp, alice, bob).requireRows("alice=90 bob=110")
		})
	}
}
