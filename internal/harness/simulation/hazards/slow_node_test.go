package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const (
	// slowNodeReactionTime is the virtual time in which a slow node loses its leases.
	slowNodeReactionTime = 2 * time.Second
	// fastCommitLatency is above a round of consensus, and below the wait of a deferred response.
	fastCommitLatency = 8 * time.Millisecond
)

// slowScript injects delays until isHealed is set.
type slowScript struct {
	*script
	isHealed bool
}

// slowFault delays one host.
type slowFault func(*slowScript, *simulation.Host)

func startSlowScript(t *testing.T) *slowScript {
	s := &slowScript{script: startScriptWith(t, simulation.Config{ShardCount: 2})}
	s.heals = append(s.heals, func() { s.isHealed = true })
	return s
}

// repeatUntilHealed runs action after delay and then once per period.
func (s *slowScript) repeatUntilHealed(delay, period time.Duration, action func()) {
	s.cluster.Schedule(delay, func() {
		if !s.isHealed {
			action()
			s.repeatUntilHealed(period, period, action)
		}
	})
}

func (s *slowScript) delayFrames(delay time.Duration, matches func(from, to *simulation.Host) bool) {
	network := s.cluster.Network
	next := network.Interceptor
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if s.isHealed || !matches(s.cluster.FindHost(frame.From), s.cluster.FindHost(frame.To)) {
			return next(frame)
		}
		network.DeliverFrame(frame, delay)
		return simulation.FrameDrop
	}
}

// makeProcessFault gives each host another phase.
func makeProcessFault(stallTime, runTime time.Duration) slowFault {
	return func(s *slowScript, host *simulation.Host) {
		s.repeatUntilHealed(time.Duration(host.GetID())*13*time.Millisecond, stallTime+runTime, func() {
			host.Pause()
			s.cluster.Schedule(stallTime, host.Resume)
		})
	}
}

func makeShardFault(index int, stallTime, runTime time.Duration) slowFault {
	return func(s *slowScript, host *simulation.Host) {
		s.repeatUntilHealed(0, stallTime+runTime, func() { host.StallShard(index, stallTime) })
	}
}

func makeDiskFault(syncDelay time.Duration) slowFault {
	return func(s *slowScript, host *simulation.Host) {
		original := host.SyncDelay
		host.SyncDelay = syncDelay
		s.heals = append(s.heals, func() { host.SyncDelay = original })
	}
}

func makeSendFault(delay time.Duration) slowFault {
	return func(s *slowScript, host *simulation.Host) {
		s.delayFrames(delay, func(from, _ *simulation.Host) bool { return from == host })
	}
}

func makeReceiveFault(delay time.Duration) slowFault {
	return func(s *slowScript, host *simulation.Host) {
		s.delayFrames(delay, func(_, to *simulation.Host) bool { return to == host })
	}
}

// runLoad submits a transaction on two groups to coordinator every 10 ms. All must
// commit. It returns their 90th percentile latency, which ignores the simulation's
// rare scheduling delays.
func (s *slowScript) runLoad(coordinator *simulation.Host, duration time.Duration) time.Duration {
	s.Helper()
	var transactions []*transaction
	for end := s.cluster.Now() + duration; s.cluster.Now() < end; s.runFor(10 * time.Millisecond) {
		transactions = append(transactions, s.submitBatch(coordinator, makeAdd(alice, 1), makeAdd(bob, 1)))
	}
	var latencies []time.Duration
	for _, t := range transactions {
		t.requireCommit()
		latencies = append(latencies, t.Completed-t.Submitted)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*9/10]
}

func TestSlowNodeLosesItsLeaseOnceAndRegainsItWhenHealthy(t *testing.T) {
	const ms = time.Millisecond
	for name, injectFault := range map[string]slowFault{
		"runs 5 of 205 ms":          makeProcessFault(200*ms, 5*ms),
		"runs 1 of 341 ms":          makeProcessFault(340*ms, ms),
		"runs 5 of 50 ms":           makeProcessFault(45*ms, 5*ms),
		"runs 100 of 200 ms":        makeProcessFault(100*ms, 100*ms),
		"first shard runs 5 of 205": makeShardFault(0, 200*ms, 5*ms),
		"second shard runs 5 of 65": makeShardFault(1, 60*ms, 5*ms),
		"both shards run 1 of 3001": func(s *slowScript, host *simulation.Host) {
			makeShardFault(0, 3000*ms, ms)(s, host)
			makeShardFault(1, 3000*ms, ms)(s, host)
		},
		"syncs take 40 ms":     makeDiskFault(40 * ms),
		"syncs take 100 ms":    makeDiskFault(100 * ms),
		"sends take 50 ms":     makeSendFault(50 * ms),
		"sends take 200 ms":    makeSendFault(200 * ms),
		"receives take 100 ms": makeReceiveFault(100 * ms),
	} {
		t.Run(name, func(t *testing.T) {
			s := startSlowScript(t)
			leader, _, _ := s.getInitialMembers(bob)
			// The slow node is then also the follower that acknowledges directly to this coordinator.
			requireEqual(s.script, "zone", s.coordinator.Zone, leader.Zone)
			injectFault(s, leader)
			s.runLoad(s.coordinator, slowNodeReactionTime)
			for second := range 8 {
				requireBelow(s.script, fmt.Sprintf("commit_latency[%d]", second), s.runLoad(s.coordinator, time.Second), fastCommitLatency)
			}
			s.requireEventCount("slowness_detected", 1)
			s.requireEventCount("slowness_ended", 0)
			s.requireEventCount("leader_elected", 1)

			s.healFaults()
			s.runFor(stepTimeout)
			s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
			s.requireEventCount("slowness_ended", 1)
		})
	}
}

func TestNodeWithASlightlySlowDiskGivesUpOnlyItsLease(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	makeDiskFault(8*time.Millisecond)(s, leader)
	s.runLoad(s.coordinator, 3*slowNodeReactionTime)
	s.requireEventCount("slow_disk_detected", 1)
	s.requireEventCount("leader_elected", 1)
	s.requireEventCount("slowness_detected", 0)

	s.healFaults()
	s.runFor(stepTimeout)
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
}

func TestDistantFollowerIsNotLateForItsOwnZone(t *testing.T) {
	s := startSlowScript(t)
	_, distant, _ := s.getInitialMembers(bob)
	requireEqual(s.script, "follower_zone", distant.Zone, s.rival.Zone)
	s.delayFrames(10*time.Millisecond, func(from, to *simulation.Host) bool { return (from.Zone == distant.Zone) != (to.Zone == distant.Zone) })
	s.runFor(2*stepTimeout + time.Second) // The shorter round trips expire.
	const transactionCount = 100
	s.runLoad(s.rival, transactionCount*10*time.Millisecond)
	requireBelow(s.script, "late_follower_acknowledgement_count", s.countEvents("late_follower_acknowledgement"), transactionCount/5)
	requireBelow(s.script, "direct_acknowledgement_count", s.countEvents("direct_acknowledgement"), 2*transactionCount+1)
}

// The delay grows so gradually that the followers never stop promising, although
// each promise finally expires before it arrives.
func TestSlowLeaderWithoutAValidLeaseTransfersItsLeadership(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 420 * time.Millisecond} {
		makeSendFault(delay)(s, leader)
		s.runFor(100 * time.Millisecond)
	}
	s.runFor(slowNodeReactionTime)
	s.runLoad(s.coordinator, time.Second)
	requireBelow(s.script, "commit_latency", s.runLoad(s.coordinator, time.Second), fastCommitLatency)
}

func TestReaderRecoversTheTransactionOfASlowCoordinator(t *testing.T) {
	s := startSlowScript(t)
	s.stageTransfer(time.Minute)
	s.coordinator.StallShard(0, 2*slowNodeReactionTime)
	s.coordinator.StallShard(1, 2*slowNodeReactionTime)
	read := s.submitGet(alice, bob)
	read.requireRows("alice=90 bob=110")
	requireBelow(s.script, "read_latency", read.Completed-read.Submitted, slowNodeReactionTime)
}

// Nobody waits at the record, so its leaseholder starts no recovery.
func TestWaiterRecoversASlowCoordinatorsTransactionWithoutADelay(t *testing.T) {
	s := startSlowScript(t)
	makeSendFault(50*time.Millisecond)(s, s.coordinator)
	s.awaitEvent("slowness_detected")
	s.beginTransaction(s.coordinator, alice).submitWrites(makePut(bob, "0"))
	s.awaitLockCount(bob, 1)
	s.runFor(quietPeriod)
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	credit.requireCommit()
	requireBelow(s.script, "commit_latency", credit.Completed-credit.Submitted, quietPeriod/2)
}

func TestLagWithoutAnOutlierMovesNoLease(t *testing.T) {
	const ms = time.Millisecond
	applyToAllHosts := func(injectFault slowFault) func(*slowScript) {
		return func(s *slowScript) {
			for _, host := range s.cluster.Hosts[:6] {
				injectFault(s, host)
			}
		}
	}
	for name, injectDelays := range map[string]func(*slowScript){
		"all replicas run 20 of 100 ms":   applyToAllHosts(makeProcessFault(80*ms, 20*ms)),
		"all replicas run 700 of 900 ms":  applyToAllHosts(makeProcessFault(200*ms, 700*ms)),
		"all replicas have a slow shard":  applyToAllHosts(makeShardFault(0, 100*ms, ms)),
		"all replicas have a slow disk":   applyToAllHosts(makeDiskFault(50 * ms)),
		"zones are far apart with jitter": func(s *slowScript) { s.cluster.Network.ZoneDelay, s.cluster.Network.Jitter = 50*ms, 20*ms },
		"one zone is far from the others": func(s *slowScript) {
			s.delayFrames(40*ms, func(from, to *simulation.Host) bool { return (from.Zone == "a") != (to.Zone == "a") })
		},
		"one node pauses once for less than the silence timeout": func(s *slowScript) {
			leader, _, _ := s.getInitialMembers(bob)
			makeProcessFault(99*ms, time.Hour)(s, leader)
		},
		"one node pauses once without silence reports": func(s *slowScript) {
			s.holdSilenceReports()
			leader, _, _ := s.getInitialMembers(bob)
			makeProcessFault(300*ms, time.Hour)(s, leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSlowScript(t)
			injectDelays(s)
			s.runLoad(s.coordinator, 10*time.Second)
			s.requireEventCount("slowness_detected", 0)
			s.requireEventCount("slow_disk_detected", 0)
			s.requireEventCount("leader_elected", 0)
		})
	}
}
