package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// absence takes a host away, and returns the function that brings it back.
type absence func(*script, *simulation.Host) (end func())

var absences = map[string]absence{
	"crashed": func(_ *script, host *simulation.Host) func() { crashHosts(host); return host.Restart },
	"paused":  func(_ *script, host *simulation.Host) func() { host.Pause(); return host.Resume },
	"isolated": func(s *script, host *simulation.Host) func() {
		return s.cluster.Network.Isolate(host)
	},
}

// waitingGroup is a group in which only absent has the last commit, and proof that
// the disk of faulty was rolled back.
type waitingGroup struct {
	*script
	absent, faulty, lagging *simulation.Host
	endAbsence              func()
}

// startWaitingGroup leaves key=110 on the absent leader, and key=100 on the other replicas.
func startWaitingGroup(t *testing.T, key string, startAbsence absence) *waitingGroup {
	return startWaitingGroupIn(startScript(t), key, startAbsence)
}

func startWaitingGroupIn(s *script, key string, startAbsence absence) *waitingGroup {
	g := &waitingGroup{script: s}
	g.absent, g.faulty, g.lagging = g.getInitialMembers(key)
	absentID := g.absent.GetID()
	g.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if header, _ := frame.Decode(); frame.To != absentID {
			header.LogPosition = 0
			copy(frame.Data, codec.Append(nil, &header))
		}
		return g.interceptFrame(frame)
	}
	crashHosts(g.lagging)
	g.runFor(separationPeriod)
	olderDisk := g.faulty.CopyDisk()
	g.commitBatch(makeAdd(key, 10))
	g.runFor(separationPeriod)
	g.endAbsence = startAbsence(g.script, g.absent)
	g.faulty.InjectDiskFault(simulation.DiskFileRestore, olderDisk, 0)
	g.restartHosts(g.faulty, g.lagging)
	g.runFor(separationPeriod)
	g.submitGet(key).requireError(reasonUnavailable)
	return g
}

// awaitCallback returns the error that start passes to done.
func (s *script) awaitCallback(start func(done func(error))) (result error) {
	s.Helper()
	isDone := false
	start(func(err error) { isDone, result = true, err })
	s.waitUntil("the node responds", func() bool { return isDone })
	return result
}

func (s *script) prepareAbandonment(host, abandoned *simulation.Host) error {
	return s.awaitCallback(func(done func(error)) { host.GetNode().PrepareAbandonment(abandoned.GetID(), done) })
}

func (s *script) abandonNode(host, abandoned *simulation.Host) {
	s.Helper()
	s.requireSuccess(s.awaitCallback(func(done func(error)) { host.GetNode().AbandonNode(abandoned.GetID(), done) }))
}

// abandonAbsentNode calls only the group's nodes, so the others depend on heartbeats.
func (g *waitingGroup) abandonAbsentNode() {
	g.Helper()
	g.abandonNode(g.lagging, g.absent)
	g.abandonNode(g.faulty, g.absent)
}

// requireRejection requires that the absent node exits, that no message could change its replicas,
// and that the survivors keep their IDs and serve.
func (g *waitingGroup) requireRejection(key string) {
	g.Helper()
	faultyID := g.faulty.GetID()
	received := g.recordMessages(messages{class: func(body wire.Message) bool { return body.GetKind().IsForReplica() }, to: g.absent})
	g.endAbsence()
	g.waitUntil("the abandoned node is rejected", g.absent.IsRejected)
	requireEqual(g.script, "replica_message_count", received.countMessages(), 0)
	g.healFaults()
	requireEqual(g.script, "faulty_node_id", g.faulty.GetID(), faultyID)
	g.commitBatch(makeAdd(key, 1))
	g.submitGet(key).requireRows(key + "=101")
}

// The nodes of alice's group also hold the system group, which is therefore waiting too.
func TestAbandonedNodeIsRejectedWheneverItReturns(t *testing.T) {
	moments := map[string]func(g *waitingGroup, key string){
		"before the election": func(g *waitingGroup, _ string) {
			g.holdMessages(messages{class: replication})
			g.abandonAbsentNode()
			g.runFor(quietPeriod)
		},
		"during the repair": func(g *waitingGroup, key string) {
			offers := g.holdMessages(messages{class: snapshotOffers, key: key})
			g.abandonAbsentNode()
			offers.awaitMessage()
		},
		"after a restart of all other nodes": func(g *waitingGroup, key string) {
			offers := g.holdMessages(messages{class: snapshotOffers, key: key})
			g.abandonAbsentNode()
			offers.awaitMessage()
			g.runFor(2 * limits.AbandonmentPreparationDuration)
			for _, host := range g.cluster.Hosts {
				if host != g.absent {
					crashHosts(host)
					host.Restart()
				}
			}
		},
		"after the repair": func(g *waitingGroup, key string) {
			g.abandonAbsentNode()
			g.awaitReplacement(key, g.absent.GetID())
		},
		"after its decommission": func(g *waitingGroup, key string) {
			g.abandonAbsentNode()
			g.awaitReplacement(key, g.absent.GetID())
			g.waitUntil("the decommission starts", func() bool {
				return g.awaitCallback(func(done func(error)) {
					g.observer.GetNode().SetNodeState(g.absent.GetID(), directory.NodeDecommissioning, done)
				}) == nil
			})
			g.waitUntil("the node is retired", func() bool { return g.observer.GetNode().GetDirectory().FindNode(g.absent.GetID()).Retired })
		},
	}
	for absenceName, startAbsence := range absences {
		for momentName, reachMoment := range moments {
			for _, key := range []string{alice, bob} {
				t.Run(absenceName+"/"+momentName+"/"+key, func(t *testing.T) {
					g := startWaitingGroup(t, key, startAbsence)
					reachMoment(g, key)
					g.requireRejection(key)
				})
			}
		}
	}
}

// Without the preparation, the node would prove the rollback to faulty, which would
// quarantine its store while lagging rejects the only other replica.
func TestNodeThatReturnsBetweenThePhasesOfItsAbandonmentIsRejected(t *testing.T) {
	for name, startAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			g := startWaitingGroup(t, alice, startAbsence)
			for _, host := range g.cluster.Hosts {
				if host != g.absent {
					g.requireSuccess(g.prepareAbandonment(host, g.absent))
				}
			}
			g.endAbsence()
			g.endAbsence = func() {}
			g.runFor(time.Second)
			g.abandonAbsentNode()
			g.requireRejection(alice)
		})
	}
}

func TestUnfinishedAbandonmentExpiresAndLosesNoCommit(t *testing.T) {
	g := startWaitingGroup(t, alice, absences["crashed"])
	g.requireSuccess(g.prepareAbandonment(g.lagging, g.absent))
	g.endAbsence()
	g.runFor(limits.AbandonmentPreparationDuration + time.Second)
	if g.prepareAbandonment(g.lagging, g.absent) == nil {
		t.Fatal("the preparation accepted a node that sends heartbeats")
	}
	g.healFaults()
	g.requireBalances(110, 100)
}

func TestReplicaWaitsUntilTheAbandonmentIsDurable(t *testing.T) {
	g := startWaitingGroup(t, bob, absences["crashed"])
	g.faulty.BackgroundDelay = 2 * time.Second
	g.faulty.GetNode().AbandonNode(g.absent.GetID(), g.requireSuccess)
	g.abandonNode(g.lagging, g.absent)
	g.runFor(time.Second)
	requireEqual(g.script, "awaited_node_count", len(g.inspectReplica(bob, g.faulty).AwaitedNodes), 1)
	g.faulty.BackgroundDelay = 0
	g.awaitLeaseholder(bob)
}

// The observer has no replica, and is down during the abandonment.
func TestNodeThatMissedAnAbandonmentLearnsOfIt(t *testing.T) {
	g := startWaitingGroup(t, bob, absences["crashed"])
	crashHosts(g.observer)
	g.abandonAbsentNode()
	g.runFor(2 * limits.AbandonmentPreparationDuration)
	g.restartHosts(g.observer)
	g.recordMessages(messages{class: heartbeats, from: g.observer}).awaitMatch("a heartbeat lists the abandoned node", func(body wire.Message) bool {
		abandoned := body.(*wire.Heartbeat).AbandonedNodes
		return len(abandoned) == 1 && abandoned[0] == g.absent.GetID()
	})
}

// The rival has no replica, so it sends the system group's nodes one heartbeat per second.
func TestPreparationRejectsARunningNodeThatSharesNoGroup(t *testing.T) {
	s := startScript(t)
	for range 50 {
		if s.runFor(100 * time.Millisecond); s.prepareAbandonment(s.cluster.Hosts[1], s.rival) == nil {
			t.Fatal("the preparation accepted a node that sends heartbeats")
		}
	}
}
