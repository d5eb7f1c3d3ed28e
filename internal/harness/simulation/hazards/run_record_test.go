package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// The snapshot is from a time at which the lagging replica was its last contact, and that has seen nothing later.
func TestSnapshotWaitsWithoutTheRecordOfItsRun(t *testing.T) {
	stops := map[string]func(...*simulation.Host){"clean stop": stopAndRebootHosts, "power loss": crashHosts}
	for faultName, loseRecord := range map[string]func(s *script, faulty *simulation.Host, oldestDisk simulation.Disk){
		"another machine": func(_ *script, faulty *simulation.Host, _ simulation.Disk) { faulty.RemoveRunRecord() },
		"start on an older snapshot": func(s *script, faulty *simulation.Host, oldestDisk simulation.Disk) {
			faulty.InjectDiskFault(simulation.DiskDataVolumeRestore, oldestDisk, 0)
			faulty.Restart()
			s.runFor(quietPeriod)
			stopAndRebootHosts(faulty)
		},
	} {
		for stopName, stopHosts := range stops {
			t.Run(faultName+"/"+stopName, func(t *testing.T) {
				s := startScript(t)
				intact, faulty, lagging := s.getInitialMembers(bob)
				s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
				faulty.Stop()
				oldestDisk := faulty.CopyDisk()
				s.restartHosts(faulty)
				s.runFor(2 * time.Second)
				killHosts(lagging)
				stopHosts(faulty)
				olderDisk := faulty.CopyDisk()
				s.restartHosts(faulty)
				s.awaitLeaseholder(bob)
				s.commitBatch(makeAdd(bob, 10))
				killHosts(intact)
				stopHosts(faulty)
				loseRecord(s, faulty, oldestDisk)
				faulty.InjectDiskFault(simulation.DiskDataVolumeRestore, olderDisk, 0)
				s.restartHosts(faulty, lagging)
				s.requireWaitingFor(faulty, intact)
				s.healFaults()
				s.requireBalances(100, 110)
			})
		}
	}
}

func TestSnapshotOfARunningNodeWaitsAfterACleanStopAndAReboot(t *testing.T) {
	s := startScript(t)
	intact, faulty, lagging := s.getInitialMembers(bob)
	s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	killHosts(lagging)
	olderDisk := faulty.CopyDisk()
	s.commitBatch(makeAdd(bob, 10))
	killHosts(intact)
	stopAndRebootHosts(faulty)
	faulty.InjectDiskFault(simulation.DiskDataVolumeRestore, olderDisk, 0)
	s.restartHosts(faulty, lagging)
	s.requireWaitingFor(faulty, intact)
	s.healFaults()
	s.requireBalances(100, 110)
}

func TestKilledNodeCountsAtOnceWithoutSharedMemory(t *testing.T) {
	s := startScript(t)
	absent, current, lagging := s.getInitialMembers(bob)
	lagging.Stop()
	s.runFor(separationPeriod)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(absent, current)
	current.RemoveSharedMemory()
	s.restartHosts(current, lagging)
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 110)
}

// The record may only be out of reach. It would vouch for a snapshot from before any commit of this run.
func TestSharedMemoryIsNoProofWithoutTheRecordThatTheRunWrote(t *testing.T) {
	s := startScript(t)
	_, restarted, absent := s.getInitialMembers(bob)
	killHosts(absent, restarted)
	restarted.RemoveRunRecord()
	s.restartHosts(restarted)
	s.requireWaitingFor(restarted, absent)
}

// The two reachable nodes hold what a staggered shutdown or a power loss leaves, after which they must serve.
func TestRollbackWithoutAnyEvidenceLosesNoCommit(t *testing.T) {
	for issue, test := range map[string]struct {
		stopHosts func(...*simulation.Host)
		kind      simulation.DiskFault
	}{
		"A restored snapshot of a whole machine can pass as current":          {stopAndRebootHosts, simulation.DiskVolumeRestore},
		"A disk that loses synced writes in a power loss can pass as current": {func(...*simulation.Host) {}, simulation.DiskDataVolumeRestore},
	} {
		t.Run(string(test.kind), func(t *testing.T) {
			s := startScript(t)
			intact, faulty, lagging := s.getInitialMembers(bob)
			s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
			killHosts(lagging)
			test.stopHosts(faulty)
			olderDisk := faulty.CopyDisk()
			s.restartHosts(faulty)
			s.awaitLeaseholder(bob)
			s.commitBatch(makeAdd(bob, 10))
			killHosts(intact)
			faulty.InjectDiskFault(test.kind, olderDisk, 0)
			s.restartHosts(faulty, lagging)
			s.runFor(3 * time.Second)
			s.observer = lagging
			var violation error
			if get := s.submitGet(bob).awaitResponse().GetGet(); get != nil && formatRows(get.Rows) != "bob=110" {
				violation = fmt.Errorf("rows=%s, expected bob=110 or an error", formatRows(get.Rows))
			}
			testcheck.ExpectFailure(t, issue, violation)
			intact.Wipe()
		})
	}
}
