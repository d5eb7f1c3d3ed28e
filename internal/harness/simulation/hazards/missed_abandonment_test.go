package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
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
