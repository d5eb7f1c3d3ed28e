package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const reasonDiskFull = parakvv1.ErrorReason_ERROR_REASON_DISK_FULL

// setFreeDiskBytes returns once the peers know of the change.
func (s *script) setFreeDiskBytes(freeBytes uint64, hosts ...*simulation.Host) {
	s.Helper()
	for _, host := range hosts {
		host.FreeDiskBytes = freeBytes
		s.heals = append(s.heals, func() { host.FreeDiskBytes = 0 })
	}
	s.runFor(2 * quietPeriod)
}

// rewriteMessages passes each message of sender to rewrite, until end is called.
func (s *script) rewriteMessages(sender *simulation.Host, rewrite func(wire.Message)) (end func()) {
	isActive, intercept := true, s.cluster.Network.Interceptor
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if isActive && frame.From == sender.GetID() {
			header, envelopes := frame.Decode()
			frame.Data = codec.Append(nil, &header)
			for _, envelope := range envelopes {
				rewrite(envelope.Body)
				frame.Data = codec.Append(frame.Data, &envelope)
			}
		}
		return intercept(frame)
	}
	end = func() { isActive = false }
	s.heals = append(s.heals, end)
	return end
}

// reportBacklog sets the pressure in the heartbeat replies of host, because a simulated store has no backlog.
func (s *script) reportBacklog(host *simulation.Host) (end func()) {
	s.Helper()
	end = s.rewriteMessages(host, func(body wire.Message) {
		if reply, isReply := body.(*wire.HeartbeatReply); isReply {
			reply.StoragePressure = wire.PressureBacklog
		}
	})
	s.runFor(quietPeriod)
	return end
}

func (s *script) requireOnlyDeletesCommit() {
	s.Helper()
	transfer, deletion := s.submitBatch(s.coordinator, makeTransfer(10)...), s.submitBatch(s.rival, makeDelete("bob/old"))
	transfer.requireError(reasonDiskFull)
	deletion.requireCommit()
	transfer.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 100)
}

func TestOneFullDiskRefusesNoWrite(t *testing.T) {
	for _, freeBytes := range []uint64{simulation.FullDiskFreeBytes, simulation.ExhaustedDiskFreeBytes} {
		for _, isLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("free_bytes=%d,is_leader=%t", freeBytes, isLeader), func(t *testing.T) {
				s := startScript(t)
				leader, full, _ := s.getInitialMembers(bob)
				if isLeader {
					full = leader
				}
				s.setFreeDiskBytes(freeBytes, full)
				lastIndex := s.inspectReplica(bob, full).LastIndex
				for range 20 {
					s.commitBatch(makeTransfer(1)...)
					s.runFor(quietPeriod)
				}
				s.requireBalances(80, 120)
				requireEqual(s, "has_lease", s.inspectReplica(bob, full).HasLease, false)
				requireEqual(s, "is_suspended", s.inspectReplica(bob, full).LastIndex == lastIndex, freeBytes == simulation.ExhaustedDiskFreeBytes)
			})
		}
	}
}

func TestFullDisksOfAMajorityAbortTheWholeTransferButNoDelete(t *testing.T) {
	for _, freeBytes := range []uint64{simulation.FullDiskFreeBytes, simulation.ExhaustedDiskFreeBytes} {
		t.Run(fmt.Sprint("free_bytes=", freeBytes), func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut("bob/old", "value"))
			leader, follower, _ := s.getInitialMembers(bob)
			s.setFreeDiskBytes(freeBytes, leader, follower)
			s.requireOnlyDeletesCommit()
			s.setFreeDiskBytes(0, follower)
			s.commitBatch(makeTransfer(10)...)
		})
	}
}

func TestSuspendedVoterRejoinsTheMajorityWithoutItsRows(t *testing.T) {
	for name, isLeaderLost := range map[string]bool{"under the same leader": false, "under a new leader": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, exhausted, other := s.getInitialMembers(bob)
			if isLeaderLost {
				other = leader
			}
			s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
			s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
			s.commitBatch(makePut("bob/old", "value"))
			rows := s.recordMessages(messages{class: snapshotRows, to: exhausted})
			crashHosts(other)
			s.runFor(time.Second)

			s.requireOnlyDeletesCommit()
			s.runFor(time.Second)
			requireEqual(s, "has_row_gaps", s.inspectReplica(bob, exhausted).HasRowGaps, true)
			requireEqual(s, "row_chunk_count", rows.countMessages(), 0)
		})
	}
}

func TestSuspendedVoterResumesIfTheOtherFollowerAcknowledgesNothing(t *testing.T) {
	s := startScript(t)
	_, backlogged, other := s.getInitialMembers(bob)
	s.reportBacklog(backlogged)
	s.holdMessages(messages{class: appendReplies, from: other})
	s.commitBatch(makeTransfer(10)...)
	s.requireEvent("follower_suspended")
}

func TestBacklogOfOneFollowerDelaysNoWrite(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	s.reportBacklog(follower)
	s.commitBatch(makePuts(bob, 500, strings.Repeat("v", 100))...)
	s.requireEventCount("write_delayed_by_backlog", 0)
	requireBelow(s, "last_index", s.inspectReplica(bob, follower).LastIndex, s.awaitLeaseholder(bob).LastIndex)
}

func TestBacklogOfAMajorityDelaysALargeWriteButNoTransfer(t *testing.T) {
	s := startScript(t)
	_, first, second := s.getInitialMembers(bob)
	s.reportBacklog(first)
	endBacklog := s.reportBacklog(second)
	large := s.submitBatch(s.rival, makePut("bob/large", strings.Repeat("v", 64<<10)))
	s.commitBatch(makeTransfer(10)...)

	large.requirePending()
	endBacklog()
	large.requireCommit()
	s.requireEventCount("write_delayed_by_backlog", 1)
}

func TestLearnerWithAnExhaustedDiskGetsNoEntries(t *testing.T) {
	s := startScript(t)
	learner, rows := s.rival, s.holdMessages(messages{class: snapshotRows, key: bob})
	s.listReplica(learner)
	rows.awaitMessage()
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, learner)
	lastIndex := s.inspectReplica(bob, learner).LastIndex
	s.commitBatch(makeTransfer(10)...)
	s.runFor(quietPeriod)
	requireEqual(s, "last_index", s.inspectReplica(bob, learner).LastIndex, lastIndex)
}

func TestNodeWithAnExhaustedDiskIsDecommissioned(t *testing.T) {
	s := startScript(t)
	exhausted, _, _ := s.getInitialMembers(bob)
	id := exhausted.GetID()
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
	s.commitBatch(makeTransfer(10)...)
	s.observer.GetNode().SetNodeState(id, directory.NodeDecommissioning, func(err error) { s.requireSuccess(err) })
	s.runFor(2 * stepTimeout)
	s.awaitReplacement(bob, id)
}

func TestExhaustedFollowerGetsTheDeletesOfAGroupThatRefusesPuts(t *testing.T) {
	s := startScript(t)
	leader, exhausted, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
	s.commitBatch(makePut("bob/old", "value"))
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, leader, other)
	s.requireOnlyDeletesCommit()
	s.waitUntil("the exhausted follower has applied the delete", func() bool {
		return s.inspectReplica(bob, exhausted).AppliedIndex == s.awaitLeaseholder(bob).AppliedIndex
	})
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, exhausted).HasRowGaps, false)
}

func TestDeletesReachAnExhaustedFollowerThatIsFarBehind(t *testing.T) {
	s := startScript(t)
	_, exhausted, _ := s.getInitialMembers(bob)
	s.commitBatch(makePut("bob/old", "value"))
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
	puts, deletes := makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10)), operations{makeDelete("bob/old")}
	for _, put := range puts {
		deletes = append(deletes, makeDelete(string(put.Key)))
	}
	s.commitBatch(puts...)
	s.commitBatch(deletes...)
	s.runFor(stepTimeout)
	var violation error
	if actual, expected := s.inspectReplica(bob, exhausted).AppliedIndex, s.awaitLeaseholder(bob).AppliedIndex; actual < expected {
		violation = fmt.Errorf("applied_index=%d, expected %d", actual, expected)
	}
	testcheck.ExpectFailure(t, "Deletes free no space on an exhausted node that is far behind", violation)
}

func TestFullDiskFreesTheRowsOfAReplicaThatLeft(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	members := []*simulation.Host{leader, first, second}
	full := members[slices.IndexFunc(members, func(host *simulation.Host) bool { return host.Zone == s.rival.Zone })]
	s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, full)
	full.FlushStore()
	initialBytes := full.CountTableBytes()
	s.listReplica(s.rival)
	s.awaitReplacement(bob, full.GetID())
	s.waitUntil("the tables of the full disk have shrunk", func() bool { return full.CountTableBytes() < initialBytes/2 })
}

func TestPutWaitsWhileALaggingFollowerMakesTheOnlyFullDiskNecessary(t *testing.T) {
	for name, isTransient := range map[string]bool{"transient": true, "lasting": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, exhausted, other := s.getInitialMembers(bob)
			s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, exhausted)
			held := s.holdMessages(messages{class: appends, to: other, key: bob})
			s.commitBatch(makePut("bob/first", "value"))
			s.runFor(2 * quietPeriod)
			put := s.submitBatch(s.coordinator, makePut("bob/second", "value"))
			if put.requirePending(); isTransient {
				held.releaseMessages()
				put.requireCommit()
			} else {
				put.requireError(reasonDiskFull)
			}
		})
	}
}
