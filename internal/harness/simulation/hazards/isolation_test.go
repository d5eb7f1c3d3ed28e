package hazards

import (
	"testing"
	"time"
)

func TestNodeWhoseGroupPeersAreDownIsIsolatedOnlyWithoutAnyOtherPeer(t *testing.T) {
	s := startScript(t)
	first, second, survivor := s.getInitialMembers(bob)
	killHosts(first, second)
	for range 300 {
		s.runFor(10 * time.Millisecond)
		requireEqual(s, "is_isolated", survivor.GetNode().IsIsolated(), false)
	}
	s.partitionHost(survivor, s.cluster.Hosts[:3]...)
	for range 100 {
		s.runFor(10 * time.Millisecond)
		requireEqual(s, "is_isolated", survivor.GetNode().IsIsolated(), false)
	}
	s.partitionHost(survivor, s.cluster.Hosts[6:]...)
	s.runFor(350 * time.Millisecond)
	requireEqual(s, "is_isolated", survivor.GetNode().IsIsolated(), true)
}
