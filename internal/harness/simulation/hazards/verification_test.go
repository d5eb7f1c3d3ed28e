package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

var (
	savingsSpan          = kv.MakePointSpan([]byte(bobSavings))
	verificationMessages = messages{class: matchKinds(wire.KindVerification)}
)

// requireVerification runs a complete verification, and compares its counts of rows.
func (s *script) requireVerification(span kv.Span, choice verification.Choice, repairedRowCount, unresolvedRowCount uint64) verification.Report {
	s.Helper()
	report, err := s.observer.RunVerification(span, choice)
	s.requireSuccess(err)
	requireEqual(s, "obstacles", strings.Join(report.Obstacles, "; "), "")
	requireEqual(s, "verified_group_count", report.VerifiedGroupCount, report.GroupCount)
	requireEqual(s, "repaired_row_count", report.RepairedRowCount, repairedRowCount)
	requireEqual(s, "unresolved_row_count", report.UnresolvedRowCount, unresolvedRowCount)
	return report
}

func (s *script) listMembersOfBob() []*simulation.Host {
	leader, firstFollower, secondFollower := s.getInitialMembers(bob)
	return []*simulation.Host{leader, firstFollower, secondFollower}
}

// readFromEachReplica calls read while each replica of the group of bob holds the lease.
func (s *script) readFromEachReplica(read func()) {
	s.Helper()
	s.waitUntilConverged()
	for _, host := range s.listMembersOfBob() {
		s.transferLease(bob, host)
		read()
	}
}

const statementPrefix, statementRowCount = "bob/statement", 300

// commitStatements fills several pages.
func (s *script) commitStatements() kv.Span {
	s.commitBatch(makePuts(statementPrefix, statementRowCount, testcheck.MakeRandomText(1, 2<<10))...)
	s.waitUntilConverged()
	return kv.MakePrefixSpan([]byte(statementPrefix))
}

// collectDeletion deletes key, which is in the group of bob, and waits until no replica stores the deletion.
func (s *script) collectDeletion(key string) {
	s.Helper()
	deletedAt := s.commitBatch(makeDelete(key))
	for _, host := range s.listMembersOfBob() {
		s.waitUntil("the deletion is collected", func() bool { return host.GetHorizons().Deletion >= deletedAt })
	}
}

func TestVerificationRepairsRowsThatOneOrTwoReplicasLack(t *testing.T) {
	for _, incompleteCount := range []int{1, 2} {
		for name, start := range map[string]func(*testing.T) *script{"recent": startScript, "below the history horizon": startScriptWithShortRetention} {
			t.Run(fmt.Sprintf("%s,incomplete_count=%d", name, incompleteCount), func(t *testing.T) {
				s := start(t)
				span, hosts := s.commitStatements(), s.listMembersOfBob()
				s.runFor(2 * shortRetention)
				for _, host := range hosts[:incompleteCount] {
					host.ClearRows(span)
				}
				s.requireVerification(simulation.AllKeys, verification.KeepNeither, uint64(incompleteCount*statementRowCount), 0)
				for _, host := range hosts[:incompleteCount] {
					host.Crash(simulation.CrashProcess)
				}
				s.healFaults() // It compares the stores, so the repairs were durable.
				s.readFromEachReplica(func() { requireEqual(s, "row_count", s.countRows(statementPrefix), statementRowCount) })
				s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
			})
		}
	}
}

func TestLeaseLeavesAReplicaWhoseRepairCannotProceed(t *testing.T) {
	s := startScript(t)
	span, incomplete := s.commitStatements(), s.listMembersOfBob()[0]
	incomplete.ClearRows(span)
	s.requireSuccess(s.cluster.RunUntil(detectionPeriod, func() bool { return s.countEvents("row_repaired") > 0 }))
	held := s.holdMessages(verificationMessages)
	s.runFor(stepTimeout) // The preferred replica would get the lease back meanwhile.
	requireBelow(s, "repaired_row_count", s.countEvents("row_repaired"), statementRowCount)
	requireEqual(s, "row_count", s.countRows(statementPrefix), statementRowCount)

	held.releaseMessages()
	s.runFor(detectionPeriod)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, incomplete)
	requireEqual(s, "row_count", s.countRows(statementPrefix), statementRowCount)
}

func TestVerificationRepeatsRepairsThatARestartHasLost(t *testing.T) {
	s := startScript(t)
	span, incomplete := s.commitStatements(), s.listMembersOfBob()[1]
	incomplete.ClearRows(span)
	isDone := false
	s.observer.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{span}), verification.KeepNeither, func(verification.Report) { isDone = true })
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return s.countEvents("row_repaired") > statementRowCount/2 }))
	incomplete.Crash(simulation.CrashProcess)
	s.restartHosts(incomplete)
	s.requireSuccess(s.cluster.RunUntil(detectionPeriod, func() bool { return isDone }))
	s.transferLease(bob, incomplete)
	requireEqual(s, "row_count", s.countRows(statementPrefix), statementRowCount)
}

// missDeletion leaves host with the row of openSavings, and without its later deletion.
func missDeletion(host *simulation.Host, createdAt hlc.Timestamp) {
	host.ClearRows(savingsSpan)
	host.EditStore(func(session *mvcc.Session) {
		session.Put([]byte(bobSavings), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("0")})
	})
}

func (s *script) requireDeletedSavings() {
	s.Helper()
	requireEqual(s, "exists", s.submitGet(bobSavings).awaitSuccess().GetGet().GetRows()[0].GetExists(), false)
}

func TestVerificationCopiesADeletionThatTwoReplicasMissed(t *testing.T) {
	s := startScript(t)
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	s.commitBatch(makeDelete(bobSavings))
	s.waitUntilConverged()
	for _, host := range s.listMembersOfBob()[:2] {
		missDeletion(host, createdAt)
	}
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 2, 0)
	s.readFromEachReplica(s.requireDeletedSavings)
}

func TestVerificationDoesNotRestoreARowWhoseDeletionWasCollected(t *testing.T) {
	s := startScriptWithShortRetention(t)
	createdAt, outdated := s.commitBatch(makePut(bobSavings, "0")), s.listMembersOfBob()[1]
	s.collectDeletion(bobSavings)
	missDeletion(outdated, createdAt)
	s.runFor(detectionPeriod)
	difference := s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1).Differences[0]
	requireEqual(s, "difference", fmt.Sprint(difference), fmt.Sprint(verification.Difference{
		Group: s.findGroup(bob), Key: []byte(bobSavings), Timestamp: createdAt, Nodes: []kv.NodeID{outdated.GetID()},
	}))
	s.requireEventCount("row_repaired", 0)
	s.submitGet(bobSavings).requireDispute(bobSavings)

	// A decision on another key of the group does not apply.
	s.requireVerification(kv.MakePointSpan([]byte(bob)), verification.KeepRows, 0, 1)
	s.requireVerification(savingsSpan, verification.KeepDeletions, 1, 0)
	s.readFromEachReplica(s.requireDeletedSavings)
}

func TestVoterWithTheOnlyCopyOfAnOldRowStaysUntilTheOperatorDecides(t *testing.T) {
	s := startScriptWithShortRetention(t).openSavings()
	s.commitBatch(makePut("bob/temporary", "1"))
	s.collectDeletion("bob/temporary")
	leader, follower, complete := s.getInitialMembers(bob)
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)

	s.requestHandover(bobSavings, s.findGroup(carol))
	s.runFor(detectionPeriod)
	s.requireEventCount("handover_frozen", 0)
	s.listReplica(s.observer)
	s.runFor(detectionPeriod)
	isComplete := func(id kv.ReplicaID) bool { return id.Node() == complete.GetID() }
	requireEqual(s, "is_voter", slices.ContainsFunc(s.awaitLeaseholder(bob).Voters, isComplete), true)

	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

// startLearnerCopy returns a learner that has copied the rows of bob's group, and the hold that keeps it from being promoted.
func (s *script) startLearnerCopy() (*simulation.Host, *capture) {
	s.Helper()
	learner := s.observer
	ends := s.holdMessages(messages{class: snapshotEnds, key: bob, to: learner})
	s.listReplica(learner)
	ends.awaitMessage()
	replies := s.holdMessages(messages{class: replication, key: bob, from: learner})
	ends.releaseMessages()
	s.runFor(stepTimeout)
	requireEqual(s, "is_learner", containsHost(s.awaitLeaseholder(bob).Learners, learner.GetID()), true)
	return learner, replies
}

func TestVerificationRepairsALearnerThatHasCopiedADifference(t *testing.T) {
	for name, test := range map[string]struct {
		damageRow func(host *simulation.Host, createdAt hlc.Timestamp)
		choice    verification.Choice
	}{
		"missing row": {func(host *simulation.Host, _ hlc.Timestamp) { host.ClearRows(savingsSpan) }, verification.KeepNeither},
		"conflicting value": {func(host *simulation.Host, createdAt hlc.Timestamp) {
			host.EditStore(func(session *mvcc.Session) {
				session.Put([]byte(bobSavings), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
			})
		}, verification.KeepRows},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			createdAt := s.commitBatch(makePut(bobSavings, "0"))
			s.waitUntilConverged()
			source, _, replaced := s.getInitialMembers(bob)
			learner, replies := s.startLearnerCopy()
			test.damageRow(source, createdAt)
			test.damageRow(learner, createdAt)
			s.requireVerification(savingsSpan, test.choice, 2, 0)
			replies.releaseMessages()
			s.awaitReplacement(bob, replaced.GetID())
			s.transferLease(bob, learner)
			s.requireSuccess(s.checkSavings())
		})
	}
}

func TestConflictingValueIsReplacedOnlyOnRequest(t *testing.T) {
	s := startScript(t)
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	s.waitUntilConverged()
	s.listMembersOfBob()[0].EditStore(func(session *mvcc.Session) {
		session.Put([]byte(bobSavings), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
	})
	s.submitGet(bobSavings).requireRows(bobSavings + "=999")
	report := s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	requireEqual(s, "has_conflicting_values", report.Differences[0].HasConflictingValues, true)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

func TestVerificationNamesAStoppedNodeAndComparesTheOtherGroups(t *testing.T) {
	s := startScript(t)
	stopped := s.listMembersOfBob()[1]
	crashHosts(stopped)
	report, err := s.observer.RunVerification(simulation.AllKeys, verification.KeepNeither)
	s.requireSuccess(err)
	expected := fmt.Sprintf("the rows of group_id=%d: node_id=%d does not respond", s.findGroup(bob), stopped.GetID())
	if !slices.Contains(report.Obstacles, expected) || report.HasDifference() || report.VerifiedGroupCount == 0 {
		t.Fatalf("report=%+v, expected verified groups, no difference and obstacle=%q", report, expected)
	}
}

func TestVerificationComparesTheRoutesOfGroupsWhoseHandoverWaits(t *testing.T) {
	s := startScriptWithShortRetention(t).openSavings()
	s.holdMessages(messages{class: matchKinds(wire.KindHandoverOffer)})
	s.requestHandover(bobSavings, s.findGroup(carol))
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
	requireEqual(s, "handover_count", len(s.cluster.GetLatestDirectory().Handovers), 1)
}

func TestVerificationContinuesAfterAHandoverBeforeItsFirstPage(t *testing.T) {
	s := startScript(t).openSavings()
	follower := s.listMembersOfBob()[1]
	requests := s.recordMessages(messages{class: matchKinds(wire.KindVerification), from: s.observer, to: follower})
	var report *verification.Report
	s.observer.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{kv.MakePointSpan([]byte(bob))}), verification.KeepNeither, func(final verification.Report) { report = &final })
	// The first request is for the routes, and the second for the state of the replica.
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return len(requests.envelopes) == 2 }))
	held := s.holdMessages(messages{class: matchKinds(wire.KindVerification), to: s.observer})
	s.handOver(bobSavings, carol)
	s.awaitDirectory(s.observer)
	requireEqual(s, "is_done", report != nil, false)
	held.releaseMessages()
	s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return report != nil }))
	requireEqual(s, "obstacles", strings.Join(report.Obstacles, "; "), "")
}

func TestReadOfARowThatTheLeaseholderLacksIsRight(t *testing.T) {
	s := startScript(t).openSavings()
	s.waitUntilConverged()
	held := s.holdMessages(verificationMessages)
	s.listMembersOfBob()[0].ClearRows(savingsSpan)
	testcheck.ExpectFailure(t, "A row that an earlier release lost on one replica is missing until verification reaches it", s.checkSavings())
	held.releaseMessages()
	s.runFor(detectionPeriod)
	s.requireSuccess(s.checkSavings())
}
