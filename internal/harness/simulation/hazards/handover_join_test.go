package hazards

import (
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The admitting node amends its routes between the proposal of the join and its response.
// The joined node then proposes the change that ends the handover, as a difference from its first directory.
func TestHandoverDuringAJoinReachesEveryDirectory(t *testing.T) {
	s := startScript(t).openSavings()
	initialHosts := slices.Clone(s.cluster.Hosts)
	readThroughInitialHosts := func() {
		s.Helper()
		for _, host := range initialHosts {
			s.submitRequest(host, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: makeGetRequest([]string{bobSavings})}}).requireRows("bob/savings=0")
		}
	}
	reports := s.holdMessages(messages{class: matchKinds(wire.KindHandoverReport)})
	offers := s.holdMessages(messages{class: handoverStateOffers})
	s.requestHandover(bobSavings, s.findGroup(carol))
	offers.awaitMessage()
	s.awaitDirectory(initialHosts...)

	systemLeader, err := s.cluster.FindLeaseholder(kv.SystemGroupID, stepTimeout)
	s.requireSuccess(err)
	joinAppends := s.holdMessages(messages{class: appends, from: systemLeader})
	joined := s.cluster.AddHost(systemLeader.Zone)
	joinAppends.awaitMessage()
	offers.releaseMessages()
	reports.awaitMessage()
	readThroughInitialHosts()
	joinAppends.releaseMessages()
	s.waitUntil("the joined node is ready", func() bool { return joined.GetNode() != nil && joined.GetNode().IsReady() })

	s.replaceSystemLeader(joined)
	reports.releaseMessages()
	s.awaitHandover(bobSavings)
	s.awaitDirectory(initialHosts...)
	readThroughInitialHosts()
}

// replaceSystemLeader moves the system group's preferred replica to successor, which is in its zone, and waits for the lease.
func (s *script) replaceSystemLeader(successor *simulation.Host) {
	s.Helper()
	s.editDirectoryOn(successor, func(next *directory.Directory) error {
		group := &next.Groups[kv.SystemGroupID]
		group.Replicas = slices.Concat([]kv.ReplicaID{kv.MakeReplicaID(successor.GetID(), next.Version)}, group.Replicas[1:])
		return nil
	})
	s.waitUntil(successor.String()+" holds the system group's lease", func() bool {
		leaseholder, err := s.cluster.FindLeaseholder(kv.SystemGroupID, stepTimeout)
		s.requireSuccess(err)
		return leaseholder == successor
	})
}
