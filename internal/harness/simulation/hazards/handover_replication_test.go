package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// getBystander returns the host that leads neither bob's nor carol's group.
func (s *script) getBystander() *simulation.Host {
	_, _, bystander := s.getInitialMembers(bob)
	return bystander
}

func TestTargetDoesNotAcceptWhileASourceReplicaLags(t *testing.T) {
	s := startScript(t)
	freeze := s.recordMessages(messages{class: freezeAppends})
	s.requestHandover(bob, s.findGroup(carol))
	freeze.awaitMessage()
	s.holdMessages(messages{class: replication, key: bob, to: s.getBystander()})
	s.awaitEvent("handover_frozen")
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	requireEqual(s, "group of bob", s.awaitHandover(bob), s.findGroup(bob))
	transfer.requireCommit()
	s.requireEvent("request_held")
	s.requireEventCount("handover_cancelled", 1)
	s.requireBalances(90, 110)
}

func TestTargetDoesNotRunAheadOfItsSourceAfterARestart(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(carol, "100"))
	// The moved add has no base in the log, so each replica reads that from its store.
	open := s.beginTransaction(s.coordinator, alice)
	open.submitWrites(makeAdd(carol, 5)).awaitSuccess()
	s.awaitLockCount(carol, 1)
	// A restart runs the groups in ID order, and bob's precedes carol's.
	s.handOver(carol, bob)
	open.submitCommit(makeAdd(alice, -5)).requireCommit()
	s.waitUntilConverged()
	s.commitBatch(makePut(bob, "1"))
	s.waitUntilConverged()

	crashHosts(s.getBystander())
	s.healFaults()
	s.transferLease(bob, s.getBystander())
	s.submitGet(carol).requireRows("carol=105")
}

func TestLateSnapshotOfTheSourceChangesNothing(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 1, SnapshotChunkBytes: 256})
	follower := s.getBystander()
	chunks := s.recordMessages(messages{class: snapshotChunks, key: bob, to: follower})
	lag := s.holdMessages(messages{class: replication, key: bob, to: follower})
	s.commitBatch(makePuts(bob, 20, "old")...)
	s.runFor(quietPeriod)
	lag.dropMessages()
	s.awaitEvent("snapshot_installed")
	s.waitUntilConverged()
	chunks.stopCapturing()

	s.handOver(bob, carol)
	s.commitBatch(append(makePuts(bob, 20, "new"), makeDelete(bob))...)
	s.waitUntilConverged()
	chunks.deliverMessages()
	s.runFor(quietPeriod)
	s.waitUntilConverged()
	s.transferLease(carol, follower)
	s.submitGet(bob, "bob/19").requireRows("bob=absent bob/19=new")
}

func TestSnapshotOfTheTargetHasTheRowsOfAMissedHandover(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 1})
	follower := s.getBystander()
	s.holdMessages(messages{class: pushes})
	unresolved := s.holdMessages(messages{class: resolutions})
	s.commitBatch(makeTransfer(10)...)
	// The follower's replica of the target becomes complete above the pending add's commit.
	s.commitBatch(makePut(carol, "1"))
	s.runFor(quietPeriod)
	offer := s.holdMessages(messages{class: handoverStateOffers})
	s.requestHandover(bob, s.findGroup(carol))
	offer.awaitMessage()
	lag := s.holdMessages(messages{class: replication, key: carol, to: follower})
	offer.releaseMessages()
	s.awaitHandover(bob)
	unresolved.releaseMessages()
	s.awaitLockCount(carol, 0)
	s.runFor(quietPeriod)

	offers := s.recordMessages(messages{class: snapshotOffers, key: carol, to: follower})
	lag.dropMessages()
	offers.awaitMessage()
	s.healFaults()
	s.transferLease(carol, follower)
	s.requireBalances(90, 110)
}

func TestNodeFailureDuringAHandoverLeavesNoRangeFrozen(t *testing.T) {
	steps := map[string]messageClass{"freeze": freezeAppends, "confirmation": freezeConfirmations, "offer": handoverStateOffers, "decision": handoverResults}
	for step, class := range steps {
		for position, role := range []string{"source leader", "target leader", "follower"} {
			t.Run(role+" at the "+step, func(t *testing.T) {
				s := startScript(t)
				source, target, follower := s.getInitialMembers(bob)
				s.requestHandover(bob, s.findGroup(carol))
				if step == "decision" {
					s.recordMessages(messages{class: handoverStateOffers}).awaitMessage() // A dry run has a result too.
				}
				held := s.holdMessages(messages{class: class})
				held.awaitMessage()
				crashHosts([]*simulation.Host{source, target, follower}[position])
				held.releaseMessages()
				startedAt := s.cluster.Now()
				s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
				requireBelow(s, "latency", s.cluster.Now()-startedAt, 1200*time.Millisecond)
				s.awaitHandover(bob)
				s.requireBalances(90, 110)
			})
		}
	}
}

func TestHandoverNeedsNoSystemGroupOnceRequested(t *testing.T) {
	s := startScript(t)
	offer := s.holdMessages(messages{class: handoverStateOffers})
	s.requestHandover(bob, s.findGroup(carol))
	offer.awaitMessage()
	crashHosts(s.cluster.Hosts[:3]...)
	offer.releaseMessages()
	s.awaitEvent("handover_accepted")
	s.commitBatch(makeAdd(bob, 10))
	s.submitGet(bob).requireRows("bob=110")
	requireEqual(s, "pending handovers", len(s.cluster.GetLatestDirectory().Handovers), 1)
}

func TestFreezeLastsAFewRoundTrips(t *testing.T) {
	const zoneDelay = 5 * time.Millisecond
	s := startScript(t)
	s.cluster.Network.ZoneDelay, s.cluster.Network.Jitter = zoneDelay, 0
	freeze := s.recordMessages(messages{class: freezeAppends})
	s.requestHandover(bob, s.findGroup(carol))
	freeze.awaitMessage()
	startedAt := s.cluster.Now()
	s.submitBatch(s.coordinator, makeAdd(bob, 10)).requireCommit()
	s.requireEventCount("handover_accepted", 1)
	s.requireEvent("request_held")
	roundTripCount := float64(s.cluster.Now()-startedAt) / float64(2*zoneDelay)
	t.Logf("round_trip_count=%.1f", roundTripCount)
	requireBelow(s, "round trips of a commit that arrives as the freeze starts", roundTripCount, 9)
}

func TestGroupSplitAndMergeKeepTheData(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 2})
	var added kv.GroupID
	s.editDirectory(func(next *directory.Directory) (err error) {
		added, err = next.AddGroup([]kv.NodeID{6, 5, 4}, next.Groups[s.findGroup(bob)].Stripe+1)
		return err
	})
	s.requestHandover(bob, added)
	requireEqual(s, "group of bob", s.awaitHandover(bob), added)
	s.commitBatch(makeTransfer(10)...)
	crashHosts(s.cluster.Hosts...)
	s.healFaults()

	offers := s.holdMessages(messages{class: directoryOffers, to: s.observer})
	s.handOver(bob, carol)
	s.editDirectory(func(next *directory.Directory) error { return next.RemoveGroup(added) })
	s.waitUntil("the replicas are removed", func() bool { return s.countEvents("replica_removed") == directory.ReplicaCount })
	read := s.submitGet(alice, bob)
	s.runFor(10 * time.Millisecond)
	offers.dropMessages()
	read.requireRows("alice=90 bob=110")
}

func TestNodeGetsASecondReplicaOnlyAfterItsDelayedInitialOneIsRemoved(t *testing.T) {
	s := startScript(t)
	delayed, interim := s.cluster.FindHost(4), s.cluster.FindHost(7)
	delayed.BackgroundDelay = 3 * time.Second // Its initial replica starts only after a flush.
	var added kv.GroupID
	s.editDirectory(func(next *directory.Directory) (err error) {
		added, err = next.AddGroup([]kv.NodeID{6, 5, delayed.GetID()}, 0)
		return err
	})
	s.awaitDirectory(delayed)
	s.runFor(quietPeriod)
	delayed.BackgroundDelay = 0
	for _, host := range []*simulation.Host{interim, delayed} {
		s.editDirectory(func(next *directory.Directory) error {
			listedID := kv.MakeReplicaID(host.GetID(), next.Version)
			next.Groups[added].Replicas = append(slices.Clone(next.Groups[added].Replicas[:2]), listedID)
			return nil
		})
		s.runFor(time.Second)
	}
	s.requireEventCount("replica_founded", 2)
	groups, err := s.cluster.InspectReplicas()
	s.requireSuccess(err)
	requireEqual(s, "has_second_replica", slices.ContainsFunc(groups[added], func(r simulation.Replica) bool { return r.Host == delayed }), false)
	s.waitUntil("the initial replica starts", func() bool { return s.countEvents("replica_founded") == 3 })
	s.requestHandover(bob, added)
	requireEqual(s, "group of bob", s.awaitHandover(bob), added)
	s.commitBatch(makeTransfer(10)...)
	s.requireBalances(90, 110)
}

// The node has cleared the rows of the range and later imported them without their
// history. A replay of the source's entries would write on top of that.
func TestRestartDoesNotReplayTheWritesOfARangeThatLeftAndReturned(t *testing.T) {
	const retention = 20 * time.Second
	for name, handOverAndCrash := range map[string]func(s *script, host *simulation.Host){
		"the source's replica applies the Freeze": func(s *script, host *simulation.Host) {
			s.handOver(carol, bob)
			s.listReplica(s.observer)
			s.awaitEvent("replica_removed")
			host.FlushStore()
			s.runFor(quietPeriod)
			crashHosts(host)
		},
		"the source's replica is replaced and not yet evicted": func(s *script, host *simulation.Host) {
			s.commitBatch(makePut(carol, "carries the commit index"))
			s.runFor(quietPeriod)
			crashHosts(host)
			s.holdMessages(messages{class: matchKinds(wire.KindEviction), key: carol})
			s.listReplica(s.observer)
			s.editDirectory(func(next *directory.Directory) error {
				group := &next.Groups[s.findGroup(carol)]
				group.Replicas = slices.Clone(group.Replicas)
				group.Replicas[slices.Index(group.Replicas, group.FindReplica(host.GetID()))] = kv.MakeReplicaID(s.observer.GetID(), next.Version)
				return nil
			})
			// A Freeze that the crashed voter still had to confirm would be cancelled.
			s.waitUntil("the source has its new voter", func() bool {
				return slices.ContainsFunc(s.awaitLeaseholder(carol).Voters, func(id kv.ReplicaID) bool { return id.Node() == s.observer.GetID() })
			})
			s.handOver(carol, bob)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{Settings: directory.Settings{HistoryRetention: retention}})
			// A round of collection starts with a checkpoint, and the next is half a retention away.
			awaitCollection := func() {
				s.runFor(quietPeriod)
				count := s.countEvents("garbage_collection_finished")
				s.requireSuccess(s.cluster.RunUntil(retention, func() bool { return s.countEvents("garbage_collection_finished") > count }))
				s.runFor(quietPeriod)
			}
			host := s.getBystander()
			awaitCollection()
			s.commitBatch(makePut("carol/deleted", "value"))
			handOverAndCrash(s, host)

			s.commitBatch(makeDelete("carol/deleted"))
			s.commitBatch(makePut(bob, "100"))
			s.runFor(2 * retention)
			awaitCollection()
			s.restartHosts(host)
			s.runFor(time.Second)
			s.listReplica(host)
			s.waitUntil("the replica has returned", func() bool {
				replica := s.inspectReplica(bob, host)
				return slices.Contains(replica.Voters, replica.ID) && len(replica.Outgoing) == 0
			})

			crashHosts(host)
			s.restartHosts(host)
			s.transferLease(bob, host)
			s.submitGet("carol/deleted").requireRows("carol/deleted=absent")
		})
	}
}

// The replay of a Freeze appends to the log, which is not synced before the second power loss.
func TestTwoPowerLossesAfterAHandoverAreNotMistakenForARollback(t *testing.T) {
	s := startScript(t)
	s.handOver(bob, carol)
	source, target, bystander := s.getInitialMembers(bob)
	hosts := []*simulation.Host{source, target, bystander}
	crashHosts(hosts...)
	for _, host := range hosts {
		host.Restart()
	}
	crashHosts(hosts...)
	s.healFaults()
	s.requireBalances(100, 100)
}

func TestHandoverWaitsForTheConfirmationsOfBusyNodes(t *testing.T) {
	s := startScript(t)
	confirmations := s.holdMessages(messages{class: freezeConfirmations})
	s.requestHandover(bob, s.findGroup(carol))
	confirmations.awaitMessage()
	s.runFor(400 * time.Millisecond)
	confirmations.releaseMessages()
	requireEqual(s, "group of bob", s.awaitHandover(bob), s.findGroup(carol))
	s.requireEventCount("handover_cancelled", 0)
}

// Overload makes the nodes of a triple slow in turn, so one of them is always marked.
func TestOnlyAnUrgentHandoverRunsBesideASlowFollower(t *testing.T) {
	s := startSlowScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	makeProcessFault(45*time.Millisecond, 5*time.Millisecond)(s, follower)
	s.awaitEvent("slowness_detected")
	s.runFor(time.Second)
	for _, isUrgent := range []bool{false, true} {
		s.editDirectory(func(next *directory.Directory) error {
			err := next.RequestHandover(s.findGroup(bob), s.findGroup(carol), []int{next.FindRangeIndex([]byte(bob))})
			next.Handovers[0].IsUrgent = isUrgent
			return err
		})
		requireEqual(s.script, "has_moved", s.awaitHandover(bob) == s.findGroup(carol), isUrgent)
		s.awaitDirectory(s.cluster.Hosts[0])
	}
	s.requireEventCount("slowness_ended", 0)
	s.requireBalances(100, 100)
}
