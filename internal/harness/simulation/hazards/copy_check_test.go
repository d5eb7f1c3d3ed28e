package hazards

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

type rowEdit func([]mvcc.StoredRow) []mvcc.StoredRow

// editMessages passes every message to edit, until the returned function is called.
func (s *script) editMessages(edit func(wire.Message)) (end func()) {
	network := s.cluster.Network
	next := network.Interceptor
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		header, envelopes := frame.Decode()
		edited := codec.Append(nil, &header)
		for _, envelope := range envelopes {
			edit(envelope.Body)
			edited = codec.Append(edited, &envelope)
		}
		frame.Data = edited
		return next(frame)
	}
	end = func() { network.Interceptor = s.interceptFrame }
	s.heals = append(s.heals, end)
	return end
}

// editCopiedRows makes every sender of rows defective.
func (s *script) editCopiedRows(edit rowEdit) (end func()) {
	return s.editMessages(func(body wire.Message) {
		if snapshotRows(body) {
			chunk := body.(*wire.SnapshotChunk)
			data, err := mvcc.EditChunkForTesting(chunk.Data, edit)
			s.requireSuccess(err)
			chunk.Data = data
		}
	})
}

func omitKeyspace(space rowcodec.Keyspace) rowEdit {
	return func(rows []mvcc.StoredRow) []mvcc.StoredRow {
		return slices.DeleteFunc(rows, func(row mvcc.StoredRow) bool { return rowcodec.Keyspace(row.Key[0]) == space })
	}
}

// startLaggingScript returns the stopped preferred leaseholder of bob's group, which has missed fillGroup.
func startLaggingScript(t *testing.T) (*script, *simulation.Host) {
	config := smallLogs
	config.SnapshotChunkBytes = 16 << 10
	s := startScriptWith(t, config)
	s.cluster.HasInjectedDifference = true
	lagging, _, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	return s, lagging
}

func (s *script) awaitClosedRowGaps(host *simulation.Host) {
	s.Helper()
	s.awaitEvent("snapshot_state_installed")
	s.waitUntil("the row gaps are closed", func() bool { return !s.inspectReplica(bob, host).HasRowGaps })
}

func (s *script) requireNoLease(host *simulation.Host) {
	s.Helper()
	s.runFor(stepTimeout)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, host).HasRowGaps, true)
	requireEqual(s, "has_lease", s.awaitLeaseholder(bob).Host == host, false)
	s.commitBatch(makeTransfer(1)...)
}

// requireNothingToRepair compares the stores before a pass has repaired anything.
func (s *script) requireNothingToRepair() {
	s.Helper()
	s.requireEventCount("group_verified", 0)
	s.waitUntilConverged()
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
}

func TestCopyGetsTheRowsThatItsSenderOmits(t *testing.T) {
	for name, edit := range map[string]rowEdit{
		"versions":       omitKeyspace(rowcodec.KeyspaceVersion),
		"outcomes":       omitKeyspace(rowcodec.KeyspaceOutcome),
		"each first row": func(rows []mvcc.StoredRow) []mvcc.StoredRow { return rows[1:] },
	} {
		for _, hasThirdVoter := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,has_third_voter=%t", name, hasThirdVoter), func(t *testing.T) {
				s, lagging := startLaggingScript(t)
				rows := s.openRowGap(lagging)
				if !hasThirdVoter {
					members := s.listMembersOfBob()
					crashHosts(members[slices.IndexFunc(members, func(host *simulation.Host) bool { return host != lagging && host != s.awaitLeaseholder(bob).Host })])
				}
				s.editCopiedRows(edit)
				rows.dropMessages()
				s.awaitClosedRowGaps(lagging)
				s.requireFilledReplica(lagging)
				s.healFaults()
				s.requireNothingToRepair()
			})
		}
	}
}

func TestNewReplicaGetsTheRowsThatItsSenderOmits(t *testing.T) {
	s := startScript(t)
	s.cluster.HasInjectedDifference = true
	s.fillGroup()
	s.editCopiedRows(omitKeyspace(rowcodec.KeyspaceVersion))
	replaced := s.listMembersOfBob()[2]
	s.listReplica(s.observer)
	s.awaitReplacement(bob, replaced.GetID())
	s.requireFilledReplica(s.observer)
	s.requireNothingToRepair()
}

// hideCapabilityProbes makes each reference respond as v0.1.1, which ignores the generation of a probe.
func (s *script) hideCapabilityProbes() {
	probe, probeCount := binary.AppendUvarint(nil, math.MaxUint64), 0
	s.editMessages(func(body wire.Message) {
		if message, isVerification := body.(*wire.Verification); isVerification && bytes.HasPrefix(message.Payload[1:], probe) {
			message.Payload = bytes.Replace(message.Payload, probe, []byte{0}, 1)
			probeCount++
		}
	})
	s.Cleanup(func() { requireEqual(s, "has_probes", probeCount > 0, true) })
}

func TestCopyGetsTheOmittedRowsFromAReferenceOfV011(t *testing.T) {
	s, lagging := startLaggingScript(t)
	s.commitBatch(makeTransfer(1)...)
	s.editCopiedRows(omitKeyspace(rowcodec.KeyspaceVersion))
	s.hideCapabilityProbes()
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireFilledReplica(lagging)
	s.requireBalances(99, 101)
}

// The group always has a lock that is older than its latest entry by 100 ms or more.
func TestCopyFromV011EndsBesideOpenTransactions(t *testing.T) {
	const holdTime, maxTransactionCount = 100 * time.Millisecond, 30
	s, lagging := startLaggingScript(t)
	s.hideCapabilityProbes()
	var open []*transaction
	for number := 0; s.countEvents("snapshot_installed") == 0 || s.inspectReplica(bob, lagging).HasRowGaps || number < 10; number++ {
		requireBelow(s, "transaction_count", number, maxTransactionCount)
		key := fmt.Sprintf("%s/open/%d", bob, number)
		open = append(open, s.beginTransaction(s.coordinator, key).submitWrites(makePut(key, "1")))
		s.runFor(holdTime)
		if len(open) == 3 {
			open[0].submitCommit().requireCommit()
			open = open[1:]
			lagging.Restart()
		}
	}
	for _, transaction := range open {
		transaction.submitCommit().requireCommit()
	}
}

func TestCopyRefusesRowsThatAreOutOfOrderOrOutOfBounds(t *testing.T) {
	for name, edit := range map[string]rowEdit{
		"repeated": func(rows []mvcc.StoredRow) []mvcc.StoredRow { return append(rows, rows[len(rows)-1]) },
		"reversed": func(rows []mvcc.StoredRow) []mvcc.StoredRow {
			slices.Reverse(rows)
			return rows
		},
		"foreign": func(rows []mvcc.StoredRow) []mvcc.StoredRow {
			rows[len(rows)-1] = mvcc.StoredRow{Key: rowcodec.AppendVersionKey(nil, []byte("zoe"), 1)}
			return rows
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, lagging := startLaggingScript(t)
			end := s.editCopiedRows(edit)
			s.restartHosts(lagging)
			s.requireNoLease(lagging)
			end()
			s.awaitClosedRowGaps(lagging)
			s.requireFilledReplica(lagging)
			s.requireEventCount("digest_differed", 0)
		})
	}
}

func TestCopyWithAWrongValueServesOnlyAfterItsRepair(t *testing.T) {
	s, lagging := startLaggingScript(t)
	key := []byte(bob + "/1")
	s.editCopiedRows(func(rows []mvcc.StoredRow) []mvcc.StoredRow {
		for index, row := range rows {
			if bytes.Equal(rowcodec.GetPrefix(row.Key), rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, key)) {
				rows[index].Value = bytes.ReplaceAll(row.Value, []byte("v"), []byte("w"))
			}
		}
		return rows
	})
	s.restartHosts(lagging)
	s.requireNoLease(lagging)
	s.requireVerification(kv.MakePointSpan(key), verification.KeepRows, 1, 0)
	s.awaitClosedRowGaps(lagging)
	s.transferLease(bob, lagging)
	requireEqual(s, "has_wrong_value", strings.Contains(formatRows(s.submitGet(string(key)).awaitSuccess().GetGet().GetRows()), "w"), false)
}

func (s *script) restartMembersOfBob() {
	s.Helper()
	s.runFor(quietPeriod)
	crashHosts(s.listMembersOfBob()...)
	s.restartHosts(s.listMembersOfBob()...)
}

// startScriptWithOnlyCopy returns the one replica that has the row of openSavings. The group knows of the difference.
func startScriptWithOnlyCopy(t *testing.T) (*script, *simulation.Host) {
	s := startScriptWithCollection(t)
	s.commitBatch(makePut("bob/temporary", "1"))
	s.collectDeletion("bob/temporary")
	leader, follower, complete := s.getInitialMembers(bob)
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	return s, complete
}

func TestKeyListDeletesNoDisputedRow(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	const deletedKey = "bob/deleted"
	s.commitBatch(makePut(deletedKey, "1"))
	s.restartMembersOfBob()
	s.waitUntil("the replica has applied the put", func() bool {
		return s.inspectReplica(bob, complete).AppliedIndex == s.awaitLeaseholder(bob).LastIndex
	})
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	killHosts(complete)
	s.fillGroup()
	deletedAt := s.commitBatch(makeDelete(deletedKey))
	for _, host := range s.listMembersOfBob()[:2] {
		s.waitUntil("the deletion is collected", func() bool { return host.GetHorizons().Deletion >= deletedAt })
	}
	s.restartHosts(complete)
	s.requireNoLease(complete) // It still has the disputed row.
	// After a rollback, v0.1.1 would take this progress for that of a finished copy.
	s.requireSuccess(complete.ScanMetadata([]byte("copy/"), func(key, _ []byte) error { return fmt.Errorf("the store has key=%q", key) }))

	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitClosedRowGaps(complete)
	s.readFromEachReplica(func() {
		s.requireSuccess(s.checkSavings())
		s.submitGet(deletedKey).requireRows(deletedKey + "=absent")
	})
}

// Each catch-up would otherwise pass the loss on, through the key list of its source.
func TestCatchUpFromAReplicaThatLacksARowRevealsTheDifference(t *testing.T) {
	s := startScriptWithCollection(t)
	leader, damaged, lagging := s.getInitialMembers(bob)
	s.commitBatch(makePut("bob/temporary", "1"))
	s.runFor(quietPeriod)
	killHosts(lagging)
	damaged.ClearRows(savingsSpan)
	s.fillGroup()
	deletedAt := s.commitBatch(makeDelete("bob/temporary"))
	s.waitUntil("the deletion is collected", func() bool { return damaged.GetHorizons().Deletion >= deletedAt })
	s.restartHosts(lagging)
	s.waitUntil("the group knows of the difference", func() bool { return s.inspectReplica(bob, leader).HasDifference })
	s.requireEventCount("group_verified", 0)
	s.runFor(quietPeriod)
	s.requireVerification(savingsSpan, verification.KeepRows, 3, 0)
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

// The edit stands for a comparison that had passed the keys, a rollback, and a stream of v0.1.1 whose key list omitted them.
func TestCopyComparesAgainWhatV011HasImportedAfterARollback(t *testing.T) {
	s, lagging := startLaggingScript(t)
	comparisons := s.holdMessages(messages{class: verificationMessages.class, from: lagging})
	s.restartHosts(lagging)
	s.awaitEvent("snapshot_state_installed")
	s.runFor(stepTimeout)
	progressBySuffix := map[string][]byte{}
	s.requireSuccess(lagging.ScanMetadata(fmt.Appendf(nil, "copy-streams/%d/", s.findGroup(bob)), func(key, value []byte) error {
		progressBySuffix[strings.TrimPrefix(string(key), "copy-streams/")] = bytes.Clone(value)
		return nil
	}))
	requireEqual(s, "progress_count", len(progressBySuffix), 1)
	lagging.ClearRows(kv.MakePointSpan([]byte(bob + "/1")))
	lagging.EditStore(func(session *mvcc.Session) {
		for suffix, progress := range progressBySuffix {
			session.PutMetadata([]byte("copy-check/"+suffix), progress)
			session.PutMetadata([]byte("copy/"+suffix), progress)
		}
	})
	killHosts(lagging)
	comparisons.dropMessages()
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireFilledReplica(lagging)
	s.requireSuccess(lagging.ScanMetadata([]byte("copy/"), func(key, _ []byte) error { return fmt.Errorf("the store has key=%q", key) }))
}

func startScriptWithCollection(t *testing.T) *script {
	config := smallLogs
	config.Settings = directory.Settings{HistoryRetention: shortRetention, OutcomeRetention: shortRetention}
	return startScriptWith(t, config).openSavings()
}

// missCollectedDeletion stops lagging until it needs a copy, and the others have collected a deletion of key.
func (s *script) missCollectedDeletion(lagging *simulation.Host, key string) {
	s.Helper()
	s.commitBatch(makePut(key, "1"))
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	killHosts(lagging)
	s.fillGroup()
	deletedAt := s.commitBatch(makeDelete(key))
	for _, replica := range s.inspectReplicas(bob) {
		s.waitUntil("the deletion is collected", func() bool { return replica.HasRowGaps || replica.Host.GetHorizons().Deletion >= deletedAt })
	}
}

func TestCopyTakesNoRowWhoseDeletionItsReferenceHasMissed(t *testing.T) {
	for name, isNewReplica := range map[string]bool{"catch-up": false, "new replica": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWithCollection(t)
			createdAt := s.commitBatch(makePut(bobSavings, "0"))
			s.collectDeletion(bobSavings)
			leader, follower, receiver := s.getInitialMembers(bob)
			// A catch-up copies from the follower, and a move from the replica that it replaces.
			outdated := leader
			if isNewReplica {
				outdated, receiver = follower, s.observer
				missDeletion(outdated, createdAt)
				s.listReplica(receiver)
			} else {
				s.missCollectedDeletion(receiver, "bob/temporary")
				missDeletion(outdated, createdAt)
				s.restartHosts(receiver)
			}
			s.awaitClosedRowGaps(receiver)
			s.requireEvent("digest_differed")
			differences := s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1).Differences
			requireEqual(s, "nodes", fmt.Sprint(differences[0].Nodes), fmt.Sprint([]kv.NodeID{outdated.GetID()}))
			s.requireVerification(savingsSpan, verification.KeepDeletions, 1, 0)
		})
	}
}

func TestCopyGetsOmittedRowsBelowACollectedDeletion(t *testing.T) {
	s := startScriptWithCollection(t)
	s.cluster.HasInjectedDifference = true
	s.commitBatch(makePut("bob/temporary", "1"))
	s.collectDeletion("bob/temporary")
	s.editCopiedRows(omitKeyspace(rowcodec.KeyspaceVersion))
	s.listReplica(s.observer)
	s.awaitClosedRowGaps(s.observer)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
	s.awaitReplacement(bob, s.listMembersOfBob()[2].GetID())
	s.transferLease(bob, s.observer)
	s.requireSuccess(s.checkSavings())
}

func TestOperatorDecidesBetweenTwoUncheckedCopiesWithoutTheThirdVoter(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	lost, other, _ := s.getInitialMembers(bob)
	removeUncomparedMarks(other, complete)
	s.missCollectedDeletion(other, "bob/deleted/1")
	s.restartHosts(other)
	s.requireNoLease(other)
	s.missCollectedDeletion(complete, "bob/deleted/2")
	other.Pause() // As a source, it would pass on the deletion, which it cannot collect.
	s.runFor(time.Second)
	s.restartHosts(complete)
	s.runFor(time.Second)
	other.Resume()
	s.requireNoLease(complete)
	crashHosts(lost)
	for _, decision := range []struct {
		span   kv.Span
		choice verification.Choice
	}{{kv.MakePrefixSpan([]byte("bob/deleted/")), verification.KeepDeletions}, {savingsSpan, verification.KeepRows}} {
		report, err := s.observer.RunVerification(decision.span, decision.choice)
		s.requireSuccess(err)
		if expected := fmt.Sprintf("the rows of group_id=%d: node_id=%d does not respond", s.findGroup(bob), lost.GetID()); !slices.Contains(report.Obstacles, expected) {
			t.Fatalf("report=%+v, expected obstacle=%q", report, expected)
		}
	}
	s.awaitLeaseholder(bob)
	s.requireSuccess(s.checkSavings())
	requireEqual(s, "deleted_row_count", s.countRows("bob/deleted"), 0)

	s.restartHosts(lost)
	s.runFor(stepTimeout)
	_, err := s.observer.RunVerification(savingsSpan, verification.KeepRows)
	s.requireSuccess(err)
}

func TestGroupWithADifferenceKeepsItsVotersAfterARestart(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	s.restartMembersOfBob()
	s.listReplica(s.observer)
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)

	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

// The writer has 1.5 times the rate of a pass.
func TestBackgroundVerificationOvertakesAscendingKeys(t *testing.T) {
	const batchInterval, rowsPerBatch, valueBytes, timeout = 100 * time.Millisecond, 10, 10 << 10, 40 * time.Second
	for name, start := range map[string]func(*testing.T) *script{"long retention": startScript, "short retention": startScriptWithShortRetention} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			s.runFor(6 * time.Second) // The first round starts after 10 s.
			value, leader := strings.Repeat("v", valueBytes), s.listMembersOfBob()[0]
			for number := 0; s.inspectReplica(bob, leader).VerifiedAt == 0; number++ {
				requireBelow(s, "time", s.cluster.Now(), timeout)
				s.commitBatch(makePuts(fmt.Sprintf("%s/journal/%06d", bob, number), rowsPerBatch, value)...)
				s.runFor(batchInterval)
			}
		})
	}
}
