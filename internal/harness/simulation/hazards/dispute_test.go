package hazards

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

func (s *script) requireDisputeError(failure *parakvv1.Error, key string) {
	s.Helper()
	if failure.GetReason() != reasonUnavailable || !strings.Contains(failure.Message, fmt.Sprintf("differ at key %q", key)) || !strings.Contains(failure.Message, "parakv verify") {
		s.Fatalf("error=%v, expected the refusal of the disputed key=%q", failure, key)
	}
}

func (c call) requireDispute(key string) {
	c.script.Helper()
	c.script.requireDisputeError(c.awaitResponse().GetError(), key)
}

func replaceSavingsValue(host *simulation.Host, timestamp hlc.Timestamp) {
	host.EditStore(func(session *mvcc.Session) {
		session.Put([]byte(bobSavings), kv.Version{Timestamp: timestamp, Exists: true, Value: []byte("999")})
	})
}

func TestEveryRequestThatDependsOnAnUnresolvedRowFails(t *testing.T) {
	s, _ := startScriptWithOnlyCopy(t)
	s.commitBatch(makePut("bob/a", "1"), makePut("bob/z", "1"))
	credit := makeAdd(bobSavings, 1)
	credit.CreateIfAbsent = true
	for _, host := range s.listMembersOfBob() {
		s.transferLease(bob, host)
		s.submitGet(alice, bobSavings).requireDispute(bobSavings)
		s.beginTransaction(s.coordinator, alice).submitGetForUpdate(bobSavings).requireDispute(bobSavings)
		for _, reverse := range []bool{false, true} {
			s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Reverse: reverse}).requireDispute(bobSavings)
			requireEqual(s, "row_count", len(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Reverse: reverse, Limit: 1}).awaitPage().Rows), 1)
		}
		for _, write := range (operations{makePutIfAbsent(bobSavings, "5"), makeCheckExists(bobSavings), makeCheckValue(bobSavings, "0"), credit}) {
			s.submitBatch(s.coordinator, write).requireDispute(bobSavings)
			s.submitBatch(s.coordinator, makeAdd(alice, -1), write).requireDispute(bobSavings)
		}
		s.requireBalances(100, 100)
		s.submitGet("bob/a", "bob/savings0").requireRows("bob/a=1 bob/savings0=absent")
		s.commitBatch(makeTransfer(0)...)
	}
	count := s.startSpanDeletion("bob/", true)
	count.requireUnfinished()

	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	requireEqual(s, "row_count", count.awaitRowCount(), 3)
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

func TestTransactionThatHasReadAnUnresolvedRowDoesNotCommit(t *testing.T) {
	for name, read := range map[string]loadStep{"get": makeGetStep(false, bobSavings), "scan": makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)})} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			createdAt := s.commitBatch(makePut(bobSavings, "0"))
			s.waitUntilConverged()
			replaceSavingsValue(s.awaitLeaseholder(bob).Host, createdAt)
			reader := s.beginTransaction(s.coordinator, alice)
			read(reader).awaitSuccess()
			s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
			reader.submitCommit(makeAdd(alice, 999)).requireDispute(bobSavings)
			s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
		})
	}
}

func TestUnresolvedRowIsRefusedAfterAPowerLoss(t *testing.T) {
	s, _ := startScriptWithOnlyCopy(t)
	held := s.holdMessages(verificationMessages)
	crashHosts(s.listMembersOfBob()...)
	s.restartHosts(s.listMembersOfBob()...)
	s.awaitLeaseholder(bob)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	held.releaseMessages()

	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.restartMembersOfBob()
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

// No pass can run while a voter is down.
func TestUnresolvedRowOutlastsTheReplicaWithItsRightValue(t *testing.T) {
	s := startScript(t)
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	s.waitUntilConverged()
	leader, follower, replaced := s.getInitialMembers(bob)
	replaceSavingsValue(leader, createdAt)
	replaceSavingsValue(follower, createdAt)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	s.setRepairDelay(s.rival, time.Second)
	crashHosts(replaced)
	s.listReplica(s.observer)
	s.awaitClosedRowGaps(s.observer)
	s.awaitReplacement(bob, replaced.GetID())
	s.transferLease(bob, s.observer)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	requireEqual(s, "has_difference", s.inspectReplica(bob, s.observer).HasDifference, true)

	// The replicas now agree on the wrong value.
	s.restartHosts(replaced)
	s.requireVerification(savingsSpan, verification.KeepDeletions, 0, 1)
	requireEqual(s, "node_count", len(s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1).Differences[0].Nodes), 0)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.commitBatch(makePut(bobSavings, "0"))
	s.requireVerification(savingsSpan, verification.KeepRows, 0, 0)
	s.requireSuccess(s.checkSavings())
	requireEqual(s, "has_difference", s.inspectReplica(bob, s.observer).HasDifference, false)
}

// The versions of the key fill several pages.
func TestUnresolvedOldVersionLeavesTheNewerOnesReadable(t *testing.T) {
	s := startScript(t)
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	for index := range 3 {
		s.commitBatch(makePut(bobSavings, testcheck.MakeRandomText(index, 300<<10)))
	}
	newestAt := s.commitBatch(makePut(bobSavings, "7"))
	s.commitBatch(makeTransfer(0)...)
	s.waitUntilConverged()
	replaceSavingsValue(s.awaitLeaseholder(bob).Host, createdAt)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)

	s.submitGetAt(createdAt, bobSavings).requireDispute(bobSavings)
	s.submitGetAt(newestAt, bobSavings).requireRows(bobSavings + "=7")
	s.commitBatch(makeAdd(bobSavings, 1))
	s.submitGet(bobSavings).requireRows(bobSavings + "=8")
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
	s.submitGetAt(createdAt, bobSavings).requireRows(bobSavings + "=0")
}

func TestPutAndAVerificationEndTheRefusalOfAnUnresolvedRow(t *testing.T) {
	s, _ := startScriptWithOnlyCopy(t)
	s.commitBatch(makePut(bobSavings, "7"))
	s.runFor(quietPeriod)
	_, err := s.observer.RunVerification(savingsSpan, verification.KeepNeither)
	s.requireSuccess(err)
	s.submitGet(bobSavings).requireRows(bobSavings + "=7")
	s.runFor(detectionPeriod)
}

// The lease cannot leave, because every replica lacks a row.
func TestLeaseholderRefusesARowUntilItsRepairIsStored(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut("bob/0", "1"), makePut("bob/1", "1"), makePut("bob/2", "1"))
	s.waitUntilConverged()
	hosts := s.listMembersOfBob()
	for index, host := range hosts {
		host.ClearRows(kv.MakePointSpan(fmt.Appendf(nil, "bob/%d", index)))
	}
	s.observer.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{savingsSpan}), verification.KeepNeither, func(verification.Report) {})
	for !s.inspectReplica(bob, hosts[0]).HasDifference {
		s.runFor(10 * time.Microsecond)
	}
	repairs := s.holdMessages(messages{class: verificationMessages.class, to: hosts[0]})
	s.runFor(quietPeriod)
	s.submitGet("bob/0").requireDispute("bob/0")
	s.submitGet("bob/1", "bob/2").requireRows("bob/1=1 bob/2=1")
	repairs.releaseMessages()
	s.runFor(stepTimeout)
	s.readFromEachReplica(func() { requireEqual(s, "row_count", s.countRows(bob), 3) })
}

func TestRowOnWhichACopyDiffersIsRefusedBeforeAnyPass(t *testing.T) {
	s := startScriptWithCollection(t)
	leader, damaged, lagging := s.getInitialMembers(bob)
	s.missCollectedDeletion(lagging, "bob/temporary")
	damaged.ClearRows(savingsSpan)
	s.restartHosts(lagging)
	s.waitUntil("the group knows of the difference", func() bool { return s.inspectReplica(bob, leader).HasDifference })
	s.runFor(quietPeriod)
	s.requireEventCount("group_verified", 0)
	s.transferLease(bob, damaged)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 3, 0)
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

func TestFeedEndsBeforeAnUnresolvedChange(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	start := s.readClusterTime()
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	end := s.commitBatch(makePut(bob, "1"))
	s.waitUntilConverged()
	s.awaitLeaseholder(bob).Host.EditStore(func(session *mvcc.Session) {
		session.PutChange([]byte(bobSavings), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
	})
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)

	refused := s.openFeed(start)
	s.waitUntil("the feed ends or passes the change", func() bool { return refused.HasEnded() || refused.getPosition() >= end })
	s.requireDisputeError(refused.Failure, bobSavings)
	requireEqual(s, "transaction_count", len(refused.Feed.Transactions), 0)
	s.openFeed(createdAt).requireTransactions(end, "bob=1")
	s.requireSuccess(s.checkSavings())

	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
	s.openFeed(start).requireTransactions(end, "bob/savings=0; bob=1")
}

func TestExpirySkipsOnlyAnUnresolvedRow(t *testing.T) {
	s := startScript(t)
	createdAt := s.commitBatch(makePut(bobSavings, "0"), makePut("bob/z", "1"))
	s.waitUntilConverged()
	replaceSavingsValue(s.awaitLeaseholder(bob).Host, createdAt)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	s.setExpiryRule(expiryAge)
	s.awaitDeletion("bob/z")
	s.requireEventCount("row_expired", 1)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
	s.awaitDeletion(bobSavings)
}

// startScriptWithUndisputedRow has an unresolved row at cluster version 1. An earlier release can neither decode a dispute nor end it.
func startScriptWithUndisputedRow(t *testing.T) (*script, hlc.Timestamp) {
	s := startScriptWithNextRelease(t, simulation.Config{InitialVersion: clusterversion.Initial, Settings: directory.Settings{HistoryRetention: time.Hour}})
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	s.waitUntilConverged()
	leader := s.awaitLeaseholder(bob).Host
	replaceSavingsValue(leader, createdAt)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	s.requireSuccess(leader.ScanMetadata([]byte("disputes/"), func(key, _ []byte) error { return fmt.Errorf("the store has key=%q", key) }))
	return s, createdAt
}

func TestUnresolvedRowIsRefusedOnlyAfterTheFinalization(t *testing.T) {
	s, _ := startScriptWithUndisputedRow(t)
	s.finalizeUpgrade()
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
}

func TestFinalizationLastsUntilTheUnresolvedRowsAreRefused(t *testing.T) {
	s, createdAt := startScriptWithUndisputedRow(t)
	held := s.holdMessages(verificationMessages)
	s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
	s.runFor(detectionPeriod)
	s.requireUpgradeState(stateFinalizing, s.cluster.GetNextVersion())

	s.restartMembersOfBob()
	s.runFor(detectionPeriod)
	replaceSavingsValue(s.awaitLeaseholder(bob).Host, createdAt) // The replay of the log has overwritten the injected value.
	s.requireUpgradeState(stateFinalizing, s.cluster.GetNextVersion())
	held.releaseMessages()
	s.finalizeUpgrade()
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
}

func TestFinalizationOutlastsARestartAfterItsFirstDispute(t *testing.T) {
	const lastKey = "bob/z"
	s := startScriptWithNextRelease(t, simulation.Config{InitialVersion: clusterversion.Initial, Settings: directory.Settings{HistoryRetention: time.Hour}})
	s.commitBatch(makePuts("bob/t", 100, strings.Repeat("1", 4<<10))...) // These rows separate the two keys by several pages.
	createdAt := s.commitBatch(makePut(bobSavings, "0"), makePut(lastKey, "0"))
	s.waitUntilConverged()
	leader := s.awaitLeaseholder(bob).Host
	replaceValues := func() {
		replaceSavingsValue(leader, createdAt)
		leader.EditStore(func(session *mvcc.Session) {
			session.Put([]byte(lastKey), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
		})
	}
	replaceValues()
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 2)

	members := s.listMembersOfBob()
	s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
	s.waitUntil("each member has a dispute", func() bool {
		return !slices.ContainsFunc(members, func(host *simulation.Host) bool {
			return host.ScanMetadata([]byte("disputes/"), func(_, _ []byte) error { return errors.New("found") }) == nil
		})
	})
	held := s.holdMessages(verificationMessages)
	s.restartMembersOfBob()
	s.runFor(detectionPeriod)
	replaceValues() // The replay of the log has overwritten the injected values.
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.submitGet(lastKey).awaitSuccess()
	s.requireUpgradeState(stateFinalizing, s.cluster.GetNextVersion())

	held.releaseMessages()
	s.finalizeUpgrade()
	s.submitGet(lastKey).requireDispute(lastKey)
	s.requireVerification(kv.MakePrefixSpan([]byte(bob)), verification.KeepRows, 2, 0)
}

func TestMoreUnresolvedRowsThanDisputesAreAllRefusedUntilTheDecision(t *testing.T) {
	const batchCount, batchSize = 20, dispute.MaxDisputeCount / 16
	s := startScriptWithShortRetention(t)
	for index := range batchCount {
		s.commitBatch(makePuts(fmt.Sprintf("bob/lost/%02d", index), batchSize, "1")...)
	}
	s.commitBatch(makePut("bob/temporary", "1"))
	s.collectDeletion("bob/temporary")
	span := kv.MakePrefixSpan([]byte("bob/lost/"))
	s.awaitLeaseholder(bob).Host.ClearRows(span)
	s.requireVerification(span, verification.KeepNeither, 0, batchCount*batchSize)
	for index := range batchCount {
		key := fmt.Sprintf("bob/lost/%02d/%d", index, 50*index+1)
		s.submitGet(key).requireDispute(key)
	}
	s.commitBatch(makeTransfer(1)...)

	s.requireVerification(span, verification.KeepRows, batchCount*batchSize, 0)
	requireEqual(s, "has_difference", s.awaitLeaseholder(bob).HasDifference, false)
	s.submitGet("bob/lost/07/9").requireRows("bob/lost/07/9=1")
}

// The copy differs from the leader, and then equals the voter that has missed that finding.
func TestReferenceLearnsOfARowOnWhichItsCopyHasDiffered(t *testing.T) {
	s := startScriptWithCollection(t)
	leader, damaged, lagging := s.getInitialMembers(bob)
	s.missCollectedDeletion(lagging, "bob/temporary")
	damaged.ClearRows(savingsSpan)
	missed := s.holdMessages(messages{class: verificationMessages.class, to: damaged})
	s.restartHosts(lagging)
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return s.inspectReplica(bob, leader).HasDifference }))
	s.runFor(quietPeriod)
	missed.dropMessages()
	s.awaitClosedRowGaps(lagging)
	s.transferLease(bob, damaged)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireEventCount("group_verified", 0)
	s.requireVerification(savingsSpan, verification.KeepRows, 3, 0)
}
