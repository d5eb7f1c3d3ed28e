package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The survivor learns of the abandonment from heartbeats. The operator repeats the call only if the group still waits.
func TestRolledBackSurvivorThatMissedTheAbandonmentKeepsItsLaterCommits(t *testing.T) {
	for _, kind := range []simulation.DiskFault{simulation.DiskFileRestore, simulation.DiskVolumeRestore} {
		for name, startsAfterAbandonment := range map[string]bool{"started later": true, "not called": false} {
			t.Run(string(kind)+"/"+name, func(t *testing.T) {
				q := startRestartSequence(t, 4, *seed)
				defer q.cluster.Close()
				abandoned, survivor, lagging, returning := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[2], q.cluster.Hosts[3]
				key, survivorID := q.findKeyLedBy(abandoned), survivor.GetID()
				q.observer = survivor
				killHosts(lagging)
				q.runFor(separationPeriod)
				olderDisk := survivor.CopyDisk()
				crashHosts(survivor)
				q.restartHosts(survivor)
				q.runFor(separationPeriod)
				crashHosts(returning, abandoned)
				survivor.InjectDiskFault(kind, olderDisk, 0)
				lagging.Restart()
				if !startsAfterAbandonment {
					q.restartHosts(survivor)
				}
				q.abandonNode(lagging, abandoned)
				if startsAfterAbandonment {
					q.restartHosts(survivor)
				}
				q.runFor(3 * time.Second)
				if len(q.inspectReplica(key, survivor).AwaitedNodes) > 0 {
					q.abandonNode(survivor, abandoned)
				}
				q.awaitLeaseholder(key)
				q.submitAdd(lagging, key).awaitSuccess()

				returning.Restart()
				q.runFor(5 * time.Second)
				requireEqual(q.script, "survivor_node_id", survivor.GetID(), survivorID)
				q.submitGet(key).requireRows(key + "=1")
				q.healFaults()
			})
		}
	}
}

// No node can replace the abandoned one, so it remains a voter.
func TestSurvivorsOfAnAbandonmentNeedNoOperatorAfterAPowerLoss(t *testing.T) {
	q := startRestartSequence(t, 3, *seed)
	defer q.cluster.Close()
	abandoned, survivors, key := q.cluster.Hosts[0], q.cluster.Hosts[1:3], q.keys[0]
	q.observer = survivors[0]
	crashHosts(abandoned)
	q.abandonNode(survivors[0], abandoned)
	for _, restarted := range [][]*simulation.Host{survivors[:1], survivors[1:], survivors} {
		q.runFor(separationPeriod)
		crashHosts(restarted...)
		q.restartHosts(restarted...)
		q.awaitLeaseholder(key)
		q.submitAdd(q.observer, key).awaitSuccess()
	}
	q.submitGet(key).requireRows(key + "=3")
}

// abandonBesideRolledBackNode abandons node 1 while node 2 is down, and starts node 2 on a disk
// that lacks a run which node 3 has seen. It returns a key of those three nodes.
func (q *restartSequence) abandonBesideRolledBackNode(kind simulation.DiskFault) (key string) {
	abandoned, rolledBack, witness := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[2]
	key, q.observer = q.findKeyLedBy(abandoned), witness
	olderDisk := rolledBack.CopyDisk()
	killHosts(rolledBack)
	q.restartHosts(rolledBack)
	q.submitAdd(witness, key).awaitSuccess()
	q.runFor(separationPeriod)
	crashHosts(abandoned, rolledBack)
	q.abandonNode(witness, abandoned)
	rolledBack.InjectDiskFault(kind, olderDisk, 0)
	rolledBack.Restart()
	return key
}

func TestRolledBackNodeThatWasDownDuringAnAbandonmentWaitsForTheOperator(t *testing.T) {
	for _, kind := range []simulation.DiskFault{simulation.DiskFileRestore, simulation.DiskVolumeRestore} {
		t.Run(string(kind), func(t *testing.T) {
			q := startRestartSequence(t, 4, *seed)
			defer q.cluster.Close()
			abandoned, rolledBack := q.cluster.Hosts[0], q.cluster.Hosts[1]
			expectedID := rolledBack.GetID()
			key := q.abandonBesideRolledBackNode(kind)
			q.runFor(stepTimeout)
			requireEqual(q.script, "node_id", rolledBack.GetID(), expectedID)
			requireEqual(q.script, "is_ready", rolledBack.GetNode().IsReady(), false)
			q.submitGet(key).requireError(reasonUnavailable)

			q.abandonNode(rolledBack, abandoned)
			q.awaitLeaseholder(key)
			q.runFor(time.Second)
			q.submitGet(key).requireRows(key + "=1")
			q.healFaults()
			requireEqual(q.script, "node_id", rolledBack.GetID(), expectedID)
		})
	}
}

func TestProofFromANodeThatMissedTheAbandonmentKeepsTheRolledBackStore(t *testing.T) {
	q := startRestartSequence(t, 4, *seed)
	defer q.cluster.Close()
	abandoned, rolledBack := q.cluster.Hosts[0], q.cluster.Hosts[1]
	expectedID, informed, uninformed := rolledBack.GetID(), q.cluster.Hosts[2].GetNode(), q.cluster.Hosts[3].GetNode()
	key := q.abandonBesideRolledBackNode(simulation.DiskFileRestore)
	uninformed.SetSendFilter(hideAbandonments)
	informed.SetSendFilter(func(to kv.NodeID, _ wire.Message) bool { return to == expectedID })
	q.runFor(200 * time.Millisecond)
	informed.SetSendFilter(nil)
	q.runFor(stepTimeout)
	requireEqual(q.script, "node_id", rolledBack.GetID(), expectedID)
	q.abandonNode(rolledBack, abandoned)
	q.healFaults()
	q.submitGet(key).requireRows(key + "=1")
}

func TestRolledBackNodeIsQuarantinedOnceTheAbandonedNodeIsReplaced(t *testing.T) {
	q := startRestartSequence(t, 4, *seed)
	defer q.cluster.Close()
	abandoned, rolledBack := q.cluster.Hosts[0], q.cluster.Hosts[1]
	previousID, olderDisk := rolledBack.GetID(), rolledBack.CopyDisk()
	crashHosts(abandoned)
	q.abandonNode(rolledBack, abandoned)
	q.healFaults()
	rolledBack.InjectDiskFault(simulation.DiskFileRestore, olderDisk, 0)
	rolledBack.Restart()
	q.waitUntil("the node quarantines its store", func() bool { return rolledBack.GetID() != previousID })
	q.healFaults()
}
