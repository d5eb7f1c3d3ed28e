package hazards

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// injectedDelay is several commits long, and too short to move a lease.
const injectedDelay = 40 * time.Millisecond

// tracedScript commits through s.rival, which is in the zone of localFollower.
type tracedScript struct {
	*script
	leader, localFollower, remoteFollower *simulation.Host
}

func startTracedScript(t *testing.T, config simulation.Config) tracedScript {
	config.OmitsSchedulingStalls, config.ShardCount = true, 1
	s := tracedScript{script: startScriptWith(t, config)}
	s.leader, s.localFollower, s.remoteFollower = s.getInitialMembers(bob)
	requireEqual(s.script, "follower_zone", s.localFollower.Zone, s.rival.Zone)
	return s
}

func (s tracedScript) findSlowTransaction(id []byte) *parakvv1.SlowTransaction {
	s.Helper()
	for _, listed := range s.rival.GetNode().ListSlowTransactions(nil) {
		if bytes.Equal(listed.TransactionId, id) {
			return listed
		}
	}
	s.Fatalf("transaction_id=%x is not listed", id)
	return nil
}

// requireDelayedStage requires that stage has most of injectedDelay, and that all others together are as fast as usual.
func (s tracedScript) requireDelayedStage(stageMicroseconds []uint32, stage tracing.Stage) {
	s.Helper()
	delay := time.Duration(stageMicroseconds[stage]) * time.Microsecond
	if delay < injectedDelay*3/4 || tracing.SumStages(stageMicroseconds)-delay > injectedDelay/4 {
		durations := map[string]uint32{}
		for index, microseconds := range stageMicroseconds {
			durations[tracing.GetStageName(tracing.Stage(index))] = microseconds
		}
		s.Fatalf("stage_microseconds=%v, expected about %v in %s only", durations, injectedDelay, tracing.GetStageName(stage))
	}
}

// requireCompleteTrace compares the sum of the stages with the latency that the simulated client saw.
func (s tracedScript) requireCompleteTrace(stageMicroseconds []uint32, latency time.Duration) {
	s.Helper()
	// The tolerance covers the client's link and the drift of the node's clock.
	requireBelow(s.script, "untraced_latency", (latency - tracing.SumStages(stageMicroseconds)).Abs(), 500*time.Microsecond+latency/50)
	requireEqual(s.script, "unattributed_microseconds", stageMicroseconds[tracing.Unattributed], 0)
}

func TestTraceAttributesAnInjectedDelayToItsStage(t *testing.T) {
	delaySyncs := func(hosts ...*simulation.Host) {
		for _, host := range hosts {
			host.FixedSyncDelay = injectedDelay
		}
	}
	blockLoops := func(hosts ...*simulation.Host) {
		for _, host := range hosts {
			host.StallShard(0, injectedDelay)
		}
	}
	for _, test := range []struct {
		name     string
		inject   func(s tracedScript)
		expected tracing.Stage
	}{
		{"slow syncs of both followers", func(s tracedScript) { delaySyncs(s.localFollower, s.remoteFollower) }, tracing.FollowerSync},
		{"slow sync of the leader", func(s tracedScript) {
			delaySyncs(s.leader)
			s.stallDisk(s.remoteFollower)
		}, tracing.LeaderSync},
		{"slow sync of a follower without direct acknowledgement", func(s tracedScript) {
			delaySyncs(s.remoteFollower)
			s.stallDisk(s.localFollower)
		}, tracing.FollowerSync},
		{"slow sync of the leader without direct acknowledgement", func(s tracedScript) {
			delaySyncs(s.leader)
			s.stallDisk(s.localFollower)
		}, tracing.LeaderSync},
		{"slow links", func(s tracedScript) { s.cluster.Network.ZoneDelay = injectedDelay / 2 }, tracing.Network},
		{"blocked loop of the coordinator", func(s tracedScript) { blockLoops(s.rival) }, tracing.CoordinatorQueue},
		{"blocked loop of the leader", func(s tracedScript) { blockLoops(s.leader) }, tracing.LeaderQueue},
		{"blocked loops of both followers", func(s tracedScript) { blockLoops(s.localFollower, s.remoteFollower) }, tracing.FollowerQueue},
		{"blocked loop of a follower without direct acknowledgement", func(s tracedScript) {
			blockLoops(s.remoteFollower)
			s.stallDisk(s.localFollower)
		}, tracing.FollowerQueue},
		{"paused leader", func(s tracedScript) {
			s.leader.Pause()
			s.cluster.Schedule(injectedDelay, s.leader.Resume)
		}, tracing.LeaderQueue},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startTracedScript(t, simulation.Config{})
			test.inject(s)
			transfer := s.submitBatch(s.rival, makeTransfer(10)...)
			stages := transfer.awaitSuccess().GetCommitBatch().StageMicroseconds
			s.requireDelayedStage(stages, test.expected)
			s.requireCompleteTrace(stages, transfer.Completed-transfer.Submitted)

			listed := s.findSlowTransaction(transfer.id)
			requireEqual(s.script, "listed_stages", fmt.Sprint(listed.StageMicroseconds), fmt.Sprint(stages))
			if test.expected != tracing.Network && test.expected != tracing.CoordinatorQueue {
				requireEqual(s.script, "slowest_group_id", listed.SlowestGroupId, uint32(s.findGroup(bob)))
				requireEqual(s.script, "slowest_node_id", listed.SlowestNodeId, uint32(s.leader.GetID()))
			}
		})
	}
}

func TestTraceAttributesALockWait(t *testing.T) {
	s := startTracedScript(t, simulation.Config{})
	holder := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "100"))
	s.awaitLockCount(bob, 1)
	transfer := s.submitBatch(s.rival, makeTransfer(10)...)
	s.runFor(injectedDelay)
	holder.submitRollback().awaitSuccess()
	stages := transfer.awaitSuccess().GetCommitBatch().StageMicroseconds
	s.requireDelayedStage(stages, tracing.LockWait)
	s.requireCompleteTrace(stages, transfer.Completed-transfer.Submitted)
	requireEqual(s.script, "slowest_group_id", s.findSlowTransaction(transfer.id).SlowestGroupId, uint32(s.findGroup(bob)))
}

func TestTraceAttributesAReadOfTheDisk(t *testing.T) {
	s := startTracedScript(t, simulation.Config{ForcesPreloads: true})
	s.leader.BackgroundDelay = injectedDelay
	insertion := s.submitBatch(s.rival, makePutIfAbsent(bob+"/receipt", "1"))
	s.requireDelayedStage(insertion.awaitSuccess().GetCommitBatch().StageMicroseconds, tracing.StoreRead)
}

func TestTraceAttributesAFailoverToRouting(t *testing.T) {
	s := startTracedScript(t, simulation.Config{})
	crashHosts(s.leader)
	credit := s.submitBatch(s.rival, makePut(bob, "110"))
	stages := credit.awaitSuccess().GetCommitBatch().StageMicroseconds
	s.requireDelayedStage(stages, tracing.Routing)
	s.requireCompleteTrace(stages, credit.Completed-credit.Submitted)
}

func TestTraceOfAnInteractiveTransactionHasItsIdleTime(t *testing.T) {
	for _, outcome := range []string{"committed", "aborted"} {
		t.Run(outcome, func(t *testing.T) {
			s := startTracedScript(t, simulation.Config{})
			open := s.beginTransaction(s.rival, bob).submitWrites(makePut(bob, "110"))
			s.runFor(injectedDelay)
			if outcome == "committed" {
				// The response covers only its own request.
				stages := open.submitCommit().awaitSuccess().GetStep().GetCommit().StageMicroseconds
				s.requireCompleteTrace(stages, open.Completed-open.Submitted)
			} else {
				open.submitRollback().awaitSuccess()
			}
			listed := s.findSlowTransaction(open.id)
			requireEqual(s.script, "outcome", listed.Outcome, outcome)
			s.requireDelayedStage(listed.StageMicroseconds, tracing.ClientIdle)
		})
	}
}
