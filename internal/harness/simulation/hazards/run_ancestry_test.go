package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// runIsolated raises the incarnation and the log position of a stopped host above all that its peers have seen.
func (s *script) runIsolated(host *simulation.Host) {
	reconnect := s.cluster.Network.Isolate(host)
	for range 3 {
		host.Restart()
		s.runFor(20 * time.Second)
		host.Stop()
	}
	reconnect()
}

func TestOriginalIsRejectedAfterIsolatedRestarts(t *testing.T) {
	s := startScript(t)
	intact, moved, lagging := s.getInitialMembers(bob)
	s.partitionHost(moved, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	stopAndRebootHosts(moved)
	originalDisk := moved.CopyDisk()
	moved.InjectDiskFault(simulation.DiskFileRestore, originalDisk, 0)
	s.restartHosts(moved)
	s.runFor(2 * time.Second)
	killHosts(lagging)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(intact)
	stopAndRebootHosts(moved)
	moved.InjectDiskFault(simulation.DiskVolumeRestore, originalDisk, 0)
	s.runIsolated(moved)
	moved.Restart()
	lagging.Restart()
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)
	s.requireEvent("rollback_detected")
	s.healFaults()
	s.transferLease(bob, lagging)
	s.requireBalances(100, 110)
}

func TestIntactNodeCountsAfterIsolatedRestarts(t *testing.T) {
	s := startScript(t)
	absent, restarted, _ := s.getInitialMembers(bob)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(absent, restarted)
	s.runIsolated(restarted)
	s.restartHosts(restarted)
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 110)
	s.requireEventCount("rollback_detected", 0)
}

// Two nodes of one zone have seen a run that the survivor's disk has lost, and only one of them is abandoned.
func TestNodeThatReturnsAfterAnAbandonmentKeepsTheRolledBackSurvivor(t *testing.T) {
	for absenceName, startAbsence := range absences {
		for _, kind := range []simulation.DiskFault{simulation.DiskFileRestore, simulation.DiskVolumeRestore} {
			t.Run(absenceName+"/"+string(kind), func(t *testing.T) {
				q := startRestartSequence(t, 4, *seed)
				defer q.cluster.Close()
				abandoned, survivor, lagging, returning := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[2], q.cluster.Hosts[3]
				resumedKey, waitingKey := q.findKeyLedBy(abandoned), q.findKeyLedBy(returning)
				survivorID := survivor.GetID()
				q.observer = survivor
				killHosts(lagging)
				q.runFor(separationPeriod)
				olderDisk := survivor.CopyDisk()
				crashHosts(survivor)
				q.restartHosts(survivor)
				q.awaitLeaseholder(waitingKey)
				q.submitAdd(returning, waitingKey).awaitSuccess()
				q.runFor(separationPeriod)
				endAbsence := startAbsence(q.script, returning)
				crashHosts(abandoned)
				survivor.InjectDiskFault(kind, olderDisk, 0)
				if survivor.IsNextStartKilled = absenceName == "crashed"; survivor.IsNextStartKilled {
					survivor.Restart()
				}
				q.restartHosts(survivor, lagging)
				q.abandonNode(survivor, abandoned)
				q.awaitLeaseholder(resumedKey)
				q.submitAdd(lagging, resumedKey).awaitSuccess()
				killHosts(survivor)
				q.restartHosts(survivor)

				endAbsence()
				q.runFor(5 * time.Second)
				requireEqual(q.script, "survivor_node_id", survivor.GetID(), survivorID)
				q.submitGet(resumedKey).requireRows(resumedKey + "=1")
				q.submitGet(waitingKey).requireRows(waitingKey + "=1")
				q.healFaults()
			})
		}
	}
}

// The original's replicas still list the abandoned node, and a node that has never met the copy accepts its run.
func TestOriginalIsRejectedAfterAnAbandonmentThatAcceptedItsCopy(t *testing.T) {
	q := startRestartSequence(t, 4, *seed)
	defer q.cluster.Close()
	abandoned, moved, absent := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[3]
	key, informed := q.findKeyLedBy(abandoned), q.cluster.Hosts[2]
	killHosts(abandoned, absent)
	q.runFor(separationPeriod)
	crashHosts(moved)
	originalDisk := moved.CopyDisk()
	moved.InjectDiskFault(simulation.DiskFileRestore, originalDisk, 0)
	q.restartHosts(moved)
	q.abandonNode(moved, abandoned)
	q.runFor(2 * time.Second)
	informed.Pause()
	moved.InjectDiskFault(simulation.DiskVolumeRestore, originalDisk, 0)
	q.restartHosts(moved, absent)
	informed.Resume()
	q.runFor(stepTimeout)
	// It has the second remaining replica of key, so it keeps its store until the operator decides.
	requireEqual(q.script, "is_ready", moved.GetNode().IsReady(), false)
	requireEqual(q.script, "awaits_informed_node", slices.Contains(q.inspectReplica(key, moved).AwaitedNodes, informed.GetID()), true)
	q.observer = informed
	q.submitGet(key).requireError(reasonUnavailable)
}

func (q *restartSequence) findKeyLedBy(host *simulation.Host) string {
	return q.keys[slices.IndexFunc(q.keys, func(key string) bool { return q.awaitLeaseholder(key).Host == host })]
}
