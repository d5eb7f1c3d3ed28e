package hazards

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
)

func TestVerificationReportsAndRepairsAMisroutedRange(t *testing.T) {
	s := startScript(t).openSavings()
	s.runFor(quietPeriod)
	s.misrouteSavings()
	routes := s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0).Routes
	expected := slices.Sorted(slices.Values([]kv.GroupID{s.findGroup(bob), s.findGroup(carol)}))
	requireEqual(s, "routes", fmt.Sprint(routes), fmt.Sprint(verification.RouteResult{MisroutedGroups: expected}))
	s.requireSuccess(s.checkSavings())
}

func TestVerificationReplacesTheWrongDirectoryOfOneNode(t *testing.T) {
	for _, isVerifierWrong := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_verifier_wrong=%t", isVerifierWrong), func(t *testing.T) {
			s := startScript(t).openSavings()
			s.cluster.HasInjectedDifference = true
			wrong := s.rival
			if isVerifierWrong {
				wrong = s.observer
			}
			held := s.isolateDirectory(wrong)
			s.requestHandover(bobSavings, s.findGroup(carol))
			s.awaitHandover(bobSavings)
			damaged := s.cluster.GetLatestDirectory().MakeSuccessor()
			damaged.Version--
			damaged.RepairRoutes([]directory.OwnedSpans{{Group: s.findGroup(bob), Spans: []kv.Span{{Start: []byte(bob), End: []byte(carol)}}}})
			wrong.GetNode().AdoptDirectoryChanges([][]byte{damaged.EncodeFullChange()})
			s.awaitDirectory(wrong)
			held.releaseMessages()
			requireEqual(s, "group", wrong.GetNode().GetDirectory().FindGroup([]byte(bobSavings)), s.findGroup(bob))

			routes := s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0).Routes
			requireEqual(s, "has_divergent_copies", routes.HasDivergentCopies, true)
			requireEqual(s, "is_unresolved", routes.IsUnresolved, false)
			s.awaitDirectories(func(d *directory.Directory) bool { return d.FindGroup([]byte(bobSavings)) == s.findGroup(carol) })
		})
	}
}

// routeRequests are the requests of verification that name no data group, which is their first field.
func routeRequests(body wire.Message) bool {
	message, isVerification := body.(*wire.Verification)
	return isVerification && !message.IsResponse && kv.GroupID(message.Payload[0]) == kv.SystemGroupID
}

func TestMoveOfTheFormerGroupKeepsTheRowsOfAMisroutedRange(t *testing.T) {
	s := startScript(t).openSavings()
	held := s.holdMessages(messages{class: routeRequests})
	s.misrouteSavings()
	leaving := s.listMembersOfBob()[1]
	s.listReplica(s.rival)
	s.awaitReplacement(bob, leaving.GetID())
	s.awaitEvent("replica_removed")
	s.runFor(stepTimeout) // The sweep of orphaned rows runs meanwhile.
	s.requireEventCount("route_repaired", 0)

	held.releaseMessages()
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
	s.requireEventCount("digest_differed", 0)
	s.requireSuccess(s.checkSavings())
}
