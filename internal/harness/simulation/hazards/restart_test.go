package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// separationPeriod is long enough for a node to be separated from a silent contact.
const separationPeriod = time.Second

// loseCommitOnFollower leaves bob=110 only on the leader, and the other two replicas down.
func (s *script) loseCommitOnFollower(kind simulation.DiskFault, separation time.Duration, stopLeader func(*simulation.Host)) {
	s.Helper()
	leader, faulty, lagging := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.runFor(separation)
	olderDisk := faulty.CopyDisk()
	s.commitBatch(makeAdd(bob, 5))
	s.commitBatch(makeAdd(bob, 5))
	stopLeader(leader)
	faulty.InjectDiskFault(kind, olderDisk, 0)
}

func crashHost(host *simulation.Host) { crashHosts(host) }

// requireWaitingFor requires bob's group to be unavailable, because the replica on host waits for awaited.
func (s *script) requireWaitingFor(host, awaited *simulation.Host) {
	s.Helper()
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)
	requireEqual(s, "awaited_nodes", fmt.Sprint(s.inspectReplica(bob, host).AwaitedNodes), fmt.Sprint([]kv.NodeID{awaited.GetID()}))
}

func TestFaultyDiskAndLaggingReplicaWaitForTheIntactOne(t *testing.T) {
	for kind, separation := range map[simulation.DiskFault]time.Duration{
		simulation.DiskBitFlip: 0, simulation.DiskTruncation: 0, simulation.DiskZeroing: 0,
		simulation.DiskFileRestore: 0, simulation.DiskVolumeRestore: separationPeriod,
	} {
		for absence, stopLeader := range map[string]func(*simulation.Host){"down": crashHost, "paused": (*simulation.Host).Pause} {
			t.Run(string(kind)+"/"+absence, func(t *testing.T) {
				s := startScript(t)
				leader, faulty, lagging := s.getInitialMembers(bob)
				// No other node can prove the loss.
				s.partitionHost(faulty, slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool {
					return host == leader || host == faulty || host == lagging
				})...)
				s.loseCommitOnFollower(kind, separation, stopLeader)
				s.restartHosts(faulty, lagging)
				s.requireWaitingFor(faulty, leader)

				// The log no longer shows the fault, and the lagging replica has been in contact since.
				crashHosts(faulty)
				s.restartHosts(faulty)
				s.requireWaitingFor(faulty, leader)
				s.healFaults()
				s.transferLease(bob, lagging)
				s.requireBalances(100, 110)
			})
		}
	}
}

// hideLogPositions keeps all nodes from proving a rollback to this or a later time.
func (s *script) hideLogPositions() {
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		header, _ := frame.Decode()
		header.LogPosition = 0
		copy(frame.Data, codec.Append(nil, &header))
		return s.interceptFrame(frame)
	}
}

// The isolated leader has missed an election, and would give the empty replica a snapshot.
func TestReplicaRolledBackToBeforeItsFirstSnapshotSupportsNoDeposedLeader(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	deposed, lost, intact := s.getInitialMembers(bob)
	offers := s.holdMessages(messages{class: snapshotOffers})
	lostID := lost.GetID()
	lost.Destroy()
	faulty := s.awaitLearner(nil)
	olderDisk := faulty.CopyDisk()
	s.hideLogPositions()
	offers.releaseMessages()
	s.awaitReplacement(bob, lostID)

	// In its new term, the leader knows no index that the faulty replica has.
	s.transferLease(bob, intact)
	appends := s.holdMessages(messages{class: replication, key: bob, from: deposed, to: faulty})
	s.transferLease(bob, deposed)
	s.partitionHost(deposed, intact)
	reconnect := s.cluster.Network.Isolate(deposed)
	s.submitBatch(s.observer, makeAdd(bob, 10)).requireCommit()
	crashHosts(intact)
	faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
	reconnect()
	appends.dropMessages()
	s.restartHosts(faulty)
	s.runFor(2 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)
	s.healFaults()
	s.requireBalances(100, 110)
}

func TestRestartsWhileAZoneIsDownKeepTheGroupAvailable(t *testing.T) {
	s := startScript(t)
	first, second, absent := s.getInitialMembers(bob)
	crashHosts(absent)
	s.runFor(separationPeriod)
	for _, host := range []*simulation.Host{first, second, second, first} {
		crashHosts(host)
		s.runFor(separationPeriod)
		s.restartHosts(host)
		s.awaitLeaseholder(bob)
		s.commitBatch(makeAdd(bob, 1))
	}
	s.requireBalances(100, 104)
}

func TestTwoZonesServeAfterAllNodesCrash(t *testing.T) {
	for _, mode := range []simulation.CrashMode{simulation.CrashPowerLoss, simulation.CrashTornWrite, simulation.CrashProcess} {
		t.Run(string(mode), func(t *testing.T) {
			s := startScript(t)
			leader, follower, _ := s.getInitialMembers(bob)
			s.commitBatch(makeTransfer(10)...)
			follower.StallDisk()
			s.submitBatch(s.rival, makePut(carol, strings.Repeat("v", 10_000)))
			for _, host := range s.cluster.Hosts {
				s.runFor(20 * time.Millisecond)
				host.Crash(mode)
			}
			follower.ResumeDisk()
			s.restartHosts(slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host.Zone == leader.Zone })...)
			s.awaitLeaseholder(alice)
			s.observer = s.awaitLeaseholder(bob).Host
			s.submitGet(alice, bob).requireRows("alice=90 bob=110")
		})
	}
}

// The three nodes stop one after another, and the replicas of the system group wait too.
func TestReplicasStopWaitingForANodeWhoseDataIsLost(t *testing.T) {
	for name, declareLoss := range map[string]func(*script, *simulation.Host){
		"operator": func(s *script, lost *simulation.Host) {
			for _, host := range s.cluster.Hosts {
				if host != lost {
					host.GetNode().AbandonNode(lost.GetID(), s.requireSuccess)
				}
			}
		},
		"quarantine": func(_ *script, lost *simulation.Host) {
			lost.CorruptLog()
			lost.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			lost, current, lagging := s.getInitialMembers(alice)
			crashHosts(lagging)
			s.runFor(separationPeriod)
			s.commitBatch(makeAdd(alice, 10))
			crashHosts(lost, current)
			s.restartHosts(current, lagging)
			s.runFor(3 * time.Second)
			s.submitGet(alice).requireError(reasonUnavailable)

			declareLoss(s, lost)
			s.waitUntil("a read succeeds", func() bool { return s.submitGet(alice).awaitResponse().GetError() == nil })
			s.requireBalances(110, 100)
		})
	}
}

func TestReplicasKeepWaitingForANodeWhoseVolumeIsUnmounted(t *testing.T) {
	s := startScript(t)
	intact, faulty, lagging := s.getInitialMembers(bob)
	s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	s.loseCommitOnFollower(simulation.DiskFileRestore, 0, crashHost)
	s.restartHosts(faulty, lagging)
	volume := s.restartOnEmptyDisk(intact)
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)

	intact.ReattachDisk(volume)
	s.healFaults()
	s.requireBalances(100, 110)
}

// The directory records the quarantine for a replica that returns later.
func TestReturningReplicasDoNotWaitForAQuarantinedNode(t *testing.T) {
	for _, state := range []directory.NodeState{directory.NodeActive, directory.NodeDecommissioning} {
		t.Run(state.String(), func(t *testing.T) {
			s := startScript(t)
			corrupt, current, lagging := s.getInitialMembers(bob)
			s.holdMessages(messages{class: snapshotOffers})
			s.observer.GetNode().SetNodeState(corrupt.GetID(), state, s.requireSuccess)
			s.waitUntil("the state changes", func() bool { return s.cluster.GetLatestDirectory().FindNode(corrupt.GetID()).State == state })
			crashHosts(lagging)
			s.runFor(separationPeriod)
			s.commitBatch(makeAdd(bob, 10))
			crashHosts(current)
			corrupt.CorruptLog()
			s.restartHosts(corrupt)
			s.runFor(15 * time.Second)
			s.healFaults()
			s.requireBalances(100, 110)
		})
	}
}

// The restarted leader lacks its last entry, so only the follower can campaign.
func TestFollowerStopsSupportingALeaderThatRestartedDuringItsStall(t *testing.T) {
	s := startScript(t)
	leader, follower, absent := s.getInitialMembers(bob)
	crashHosts(absent)
	s.runFor(separationPeriod)
	leader.StallDisk()
	follower.StallShard(0, 120*time.Millisecond)
	s.submitBatch(s.coordinator, makePut(bob+"2", "value"))
	s.runFor(10 * time.Millisecond)
	leader.Crash(simulation.CrashPowerLoss)
	leader.ResumeDisk()
	s.restartHosts(leader)
	s.runFor(time.Second)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, follower)
}

func TestContradictedReplicaKeepsItsEntriesAndStops(t *testing.T) {
	s := startScript(t)
	intact, faulty, lagging := s.getInitialMembers(bob)
	s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	// A volume snapshot in which the lagging replica is a contact looks like a power loss.
	s.loseCommitOnFollower(simulation.DiskVolumeRestore, 0, crashHost)
	s.restartHosts(faulty, lagging)
	s.awaitLeaseholder(bob)

	s.restartHosts(intact)
	s.waitUntil("the replica reports the contradiction", func() bool { return s.inspectReplica(bob, intact).IsContradicted })
	stopped := s.inspectReplica(bob, intact)
	s.runFor(quietPeriod)
	crashHosts(intact, faulty)
	s.restartHosts(intact)
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)
	restarted := s.inspectReplica(bob, intact)
	requireEqual(s, "is_contradicted", restarted.IsContradicted, true)
	requireEqual(s, "last_index", restarted.LastIndex, stopped.LastIndex)

	intact.Wipe()
	s.healFaults()
	s.requireBalances(100, 100)
}

// The lost commit is in a term of which neither remaining disk has a record.
func TestContradictionIsDetectedAfterALostElection(t *testing.T) {
	for name, needsSnapshot := range map[string]bool{"append": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallLogs)
			lagging, intact, faulty := s.getInitialMembers(bob)
			s.hideLogPositions()
			olderDisk := faulty.CopyDisk()
			crashHosts(lagging)
			s.commitBatch(makeAdd(bob, 10))
			s.commitBatch(makeAdd(bob, 10))
			crashHosts(intact)
			faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
			s.restartHosts(faulty, lagging)
			s.awaitLeaseholder(bob)
			if needsSnapshot {
				s.fillGroup()
				s.runFor(separationPeriod)
				crashHosts(faulty, lagging)
				s.restartHosts(faulty, lagging)
				s.awaitLeaseholder(bob)
			}

			offers := s.recordMessages(messages{class: snapshotOffers, key: bob, to: intact})
			s.restartHosts(intact)
			s.waitUntil("the replica reports the contradiction", func() bool { return s.inspectReplica(bob, intact).IsContradicted })
			requireEqual(s, "has_snapshot_offer", offers.countMessages() > 0, needsSnapshot)
			intact.Wipe()
		})
	}
}

func TestLeaseholderThatCannotCommitReportsAStall(t *testing.T) {
	s := startScript(t)
	s.runFor(2 * time.Second)
	requireEqual(s, "is_commit_stalled while idle", s.awaitLeaseholder(bob).IsCommitStalled, false)
	appends := s.holdMessages(messages{class: replication, key: bob})
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	s.waitUntil("the leaseholder reports a stall", func() bool { return s.awaitLeaseholder(bob).IsCommitStalled })
	appends.releaseMessages()
	credit.requireCommit()
	s.waitUntil("the stall ends", func() bool { return !s.awaitLeaseholder(bob).IsCommitStalled })
}
