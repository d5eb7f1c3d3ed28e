package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// addSpareHost returns a node that gets no replica of a decommissioned node, because
// placement prefers the earlier empty nodes of its zone.
func (s *script) addSpareHost() (spare *simulation.Host) {
	s.Helper()
	for range s.cluster.Directory.Groups {
		spare = s.cluster.AddHost(s.observer.Zone)
		s.waitUntilConverged()
	}
	return spare
}

// decommissionSystemHosts returns once the first hosts of the system group have exited.
func (s *script) decommissionSystemHosts() {
	s.Helper()
	for _, replica := range s.cluster.Directory.Groups[kv.SystemGroupID].Replicas {
		host := s.cluster.FindHost(replica.Node())
		s.waitUntil("the decommission starts", func() bool {
			return s.awaitCallback(func(done func(error)) {
				s.coordinator.GetNode().SetNodeState(replica.Node(), directory.NodeDecommissioning, done)
			}) == nil
		})
		if err := s.cluster.RunUntil(convergenceTimeout, func() bool { return host.GetNode() == nil }); err != nil {
			d := s.cluster.GetLatestDirectory()
			s.Fatalf("%v has not exited: %v: nodes=%+v groups=%+v", host, err, d.Nodes, d.Groups)
		}
	}
}

func TestNodeFindsTheSystemGroupAfterAllItsKnownReplicasHaveLeft(t *testing.T) {
	absences := map[string]func(s *script, absent *simulation.Host) (end func()){
		"crash": func(_ *script, absent *simulation.Host) func() {
			crashHosts(absent)
			return absent.Restart
		},
		"partition": func(s *script, absent *simulation.Host) func() { return s.cluster.Network.Isolate(absent) },
	}
	for name, startAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			absent := s.addSpareHost()
			endAbsence := startAbsence(s, absent)
			s.decommissionSystemHosts()
			// No peer monitors the absent node any more when it returns.
			s.runFor(convergenceTimeout)
			version := s.cluster.GetLatestDirectory().Version
			endAbsence()
			s.waitUntil("the node is ready with the current directory", func() bool {
				return absent.GetNode() != nil && absent.GetNode().IsReady() && absent.GetNode().GetDirectory().Version >= version
			})
			s.submitBatch(absent, makeTransfer(10)...).requireCommit()
			s.requireBalances(90, 110)
		})
	}
}

// The log of a node without replicas grows too slowly to cause a checkpoint.
func TestReplicasOfTheSystemGroupAreKnownAfterAPowerLoss(t *testing.T) {
	s := startScript(t)
	idle := s.addSpareHost()
	s.decommissionSystemHosts()
	s.runFor(time.Second)
	expected := s.cluster.GetLatestDirectory().Groups[kv.SystemGroupID].Replicas
	crashHosts(idle)
	s.partitionHost(idle, s.cluster.Hosts[:len(s.cluster.Hosts)-1]...)
	idle.Restart()
	s.waitUntil("the node starts", func() bool { return idle.GetNode() != nil })
	if stored := idle.GetNode().GetDirectory().Groups[kv.SystemGroupID].Replicas; !slices.Equal(stored, expected) {
		t.Fatalf("system_replicas=%v, expected %v", stored, expected)
	}
}
