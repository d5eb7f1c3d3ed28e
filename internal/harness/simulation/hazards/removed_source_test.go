package hazards

import (
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A destroyed replica responds to nothing, although its node is live.
func TestCopyChangesItsSourceOnceThatHasLeftTheGroup(t *testing.T) {
	s := startScript(t)
	_, source, replaced := s.getInitialMembers(bob)
	replacedID, sourceID := replaced.GetID(), source.GetID()
	s.commitBatch(makePuts(bob+"/", 8, strings.Repeat("v", 100))...)
	crashHosts(replaced)
	s.runFor(time.Second)
	requests := s.holdMessages(messages{class: matchKinds(wire.KindSnapshotRequest), key: bob, from: s.observer, to: source})
	s.listReplica(s.observer)
	requests.awaitMessage()
	s.restartHosts(replaced)
	s.runFor(time.Second)

	s.listReplica(s.rival)
	s.waitUntil("the source has left the group", func() bool { return !containsHost(s.awaitLeaseholder(bob).Voters, sourceID) })
	s.awaitReplacement(bob, replacedID)
	requests.dropMessages()
	s.requireBalances(100, 100)
}
