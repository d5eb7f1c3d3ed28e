package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// collectionDelay is the time after which garbage of shortRetention is gone.
const collectionDelay = 3 * shortRetention

func TestCollectionDeletesEveryOverwrittenVersionOnEveryReplica(t *testing.T) {
	s := startScriptWithShortRetention(t)
	s.commitBatch(makeTransfer(10)...)
	s.commitBatch(makeTransfer(10)...)
	s.commitBatch(makePut(carol, "temporary"))
	s.commitBatch(makeDelete(carol))
	s.runFor(collectionDelay)

	// Two versions of each balance, and carol's value and deletion.
	s.requireEventCount("version_collected", 6*directory.ReplicaCount)
	s.requireBalances(80, 120)
}

func TestReadThatCollectionOvertakesFailsInsteadOfMissingAKey(t *testing.T) {
	for name, submitRead := range map[string]func(*script, uint64) call{
		"get": func(s *script, timestamp uint64) call {
			request := &parakvv1.GetRequest{Keys: [][]byte{[]byte(bob)}, ReadTimestamp: timestamp}
			return s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: request}})
		},
		"scan": func(s *script, timestamp uint64) call {
			return s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), ReadTimestamp: timestamp})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWithShortRetention(t)
			timestamp := s.commitBatch(makeTransfer(10)...)
			s.commitBatch(makeTransfer(10)...)
			delayed := s.holdMessages(messages{class: matchKinds(wire.KindRead, wire.KindScan), key: bob})
			read := submitRead(s, uint64(timestamp))
			s.waitUntil("both balances are collected", func() bool { return s.countEvents("version_collected") == 4*directory.ReplicaCount })
			delayed.releaseMessages()

			read.requireError(reasonHistoryExpired)
			s.requireEvent("read_expired")
		})
	}
}

func TestCollectedDeletionStillInvalidatesAnEarlierRead(t *testing.T) {
	for name, read := range map[string]func(*transaction) call{
		"get": func(reader *transaction) call { return reader.submitGet(bob) },
		"scan": func(reader *transaction) call {
			return reader.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWithShortRetention(t)
			reader := s.beginTransaction(s.coordinator, alice)
			read(reader).awaitSuccess()
			s.commitBatch(makeDelete(bob))
			s.waitUntil("the deletion is collected", func() bool { return s.countEvents("version_collected") == 2*directory.ReplicaCount })

			reader.submitCommit(makePut(alice, "bob exists")).requireError(reasonConflict)
		})
	}
}

func TestAddThatOutlivesTheRetentionIsExactAfterAPowerLoss(t *testing.T) {
	s := startScriptWithShortRetention(t)
	recordLeaseholder, _, _ := s.getInitialMembers(alice)
	s.holdMessages(messages{class: resolutions, key: bob, from: s.coordinator})
	s.holdMessages(messages{class: resolutions, key: bob, from: recordLeaseholder})
	s.holdMessages(messages{class: recoveryRequests})
	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	s.submitBatch(s.rival, makeTransfer(1)...).requireCommit()
	s.runFor(collectionDelay)
	// The old lock holds back the group of bob, but not that of alice.
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)
	s.requireEventCount("version_collected", 2*directory.ReplicaCount)

	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.requireBalances(89, 111)
	s.runFor(collectionDelay)
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.requireBalances(89, 111)
	requireBelow(s, "version_collected", 4*directory.ReplicaCount-1, s.countEvents("version_collected"))
}

func TestSnapshotRemovesAKeyWhoseDeletionWasCollected(t *testing.T) {
	config := smallLogs
	config.Settings.HistoryRetention = shortRetention
	s := startScriptWith(t, config)
	s.commitBatch(makePut("bob/deleted", "value"), makePut("bob/kept", "value"))
	s.waitUntilConverged()
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makeDelete("bob/deleted"))
	s.fillGroup()
	s.runFor(collectionDelay)
	s.requireEventCount("version_collected", 2*(directory.ReplicaCount-1))
	lagging.Restart()
	s.awaitEvent("snapshot_installed")

	s.waitUntilConverged()
	s.transferLease(bob, lagging)
	response := s.submitGet("bob/deleted", "bob/kept").awaitSuccess().GetGet()
	requireEqual(s, "exists", [2]bool{response.Rows[0].Exists, response.Rows[1].Exists}, [2]bool{false, true})
}

func TestCollectionIgnoresOneWallClockAYearAhead(t *testing.T) {
	const retention = 8 * time.Second
	s := startScriptWith(t, simulation.Config{Settings: directory.Settings{HistoryRetention: retention, OutcomeRetention: retention}})
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	commitTimestamp := transfer.requireCommit()
	s.commitBatch(makeTransfer(10)...)
	leaseholder, _, _ := s.getInitialMembers(alice)
	leaseholder.WallClockOffset = 365 * 24 * time.Hour
	s.runFor(retention * 3 / 4)

	requireBelow(s, "garbage_collection_finished", uint64(len(s.cluster.Hosts)-1), s.countEvents("garbage_collection_finished"))
	transfer.queryOutcome().requireOutcome(outcomeCommitted)
	s.submitGetAt(commitTimestamp, alice, bob).requireRows("alice=90 bob=110")
}
