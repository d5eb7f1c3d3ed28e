package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// startScriptWithHeldDeltas commits adds of 1 to bobSavings behind that of an open
// transaction. A piece has 2 sums, so their backlog will last for about 150 entries.
func startScriptWithHeldDeltas(t *testing.T) (s *script, open *transaction, timestamps []hlc.Timestamp) {
	s = startScriptWith(t, simulation.Config{PieceBytes: 400}).openSavings()
	open = s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bobSavings, 1000))
	s.awaitLockCount(bob, 1)
	for range 300 {
		timestamps = append(timestamps, s.commitBatch(makeAdd(bobSavings, 1)))
	}
	return s, open, timestamps
}

func TestHandoverOfManyHeldDeltasIsWithdrawnBeforeItsFreeze(t *testing.T) {
	s, open, _ := startScriptWithHeldDeltas(t)
	s.requestHandover(bobSavings, s.findGroup(carol))
	for range 4 {
		open.submitWrites().awaitSuccess() // It restarts the idle timeout.
		s.runFor(time.Second)
	}
	// Placement repeats a withdrawn request at once, and each attempt may allocate a group ID.
	s.requireEventCount("handover_withdrawn", 0)
	requireEqual(s, "group", s.awaitHandover(bobSavings), s.findGroup(bob))
	s.requireEventCount("handover_frozen", 0)
	open.submitCommit().requireCommit()
	s.submitGet(bobSavings).requireRows(bobSavings + "=1300")
}

func TestHandoverProceedsOnceTheSumsOfItsDeltasAreStored(t *testing.T) {
	s, open, _ := startScriptWithHeldDeltas(t)
	s.requestHandover(bobSavings, s.findGroup(carol))
	s.runFor(time.Second)
	open.submitCommit().requireCommit()
	requireEqual(s, "group", s.awaitHandover(bobSavings), s.findGroup(carol))
	s.submitGet(bobSavings).requireRows(bobSavings + "=1300")
}

func TestSumBacklogKeepsEveryVersion(t *testing.T) {
	for name, interrupt := range map[string]func(*script){
		"idle":       func(*script) {},
		"put":        func(s *script) { s.commitBatch(makePut(bobSavings, "7")) },
		"add":        func(s *script) { s.commitBatch(makeAdd(bobSavings, 7)) },
		"lease move": func(s *script) { s.moveLease(bob) },
		"handover": func(s *script) {
			s.waitUntil("a handover is accepted", func() bool {
				s.requestHandover(bobSavings, s.findGroup(carol))
				return s.awaitHandover(bobSavings) == s.findGroup(carol)
			})
		},
		"power loss": func(s *script) {
			leader, first, second := s.getInitialMembers(bob)
			crashHosts(leader, first, second)
			s.restartHosts(leader, first, second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, open, timestamps := startScriptWithHeldDeltas(t)
			open.submitRollback().awaitSuccess()
			s.runFor(30 * time.Millisecond)
			interrupt(s)
			for index, timestamp := range timestamps {
				s.submitGetAt(timestamp, bobSavings).requireRows(fmt.Sprintf("%s=%d", bobSavings, index+1))
			}
		})
	}
}

func TestOverwriteOfAnOwnOldAddKeepsEveryVersion(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt     func(*script)
		isRolledBack  bool
		expectedValue int
	}{
		"idle":       {func(*script) {}, false, 7},
		"lease move": {func(s *script) { s.moveLease(bob) }, false, 7},
		"handover":   {func(s *script) { s.handOver(bobSavings, carol) }, false, 7},
		"power loss": {func(s *script) {
			leader, first, second := s.getInitialMembers(bob)
			crashHosts(leader, first, second)
			s.restartHosts(leader, first, second)
		}, false, 7},
		"rollback": {func(*script) {}, true, 301},
	} {
		t.Run(name, func(t *testing.T) {
			s, open, timestamps := startScriptWithHeldDeltas(t)
			open.submitWrites(makePut(bobSavings, "7"))
			s.runFor(30 * time.Millisecond)
			timestamps = append(timestamps, s.commitBatch(makeAdd(bobSavings, 1)))
			if test.interrupt(s); test.isRolledBack {
				open.submitRollback().awaitSuccess()
			} else {
				open.submitCommit().requireCommit()
			}
			s.commitBatch(makeAdd(bobSavings, 1))
			s.submitGet(bobSavings).requireRows(fmt.Sprintf("%s=%d", bobSavings, test.expectedValue+1))
			for index, timestamp := range timestamps {
				s.submitGetAt(timestamp, bobSavings).requireRows(fmt.Sprintf("%s=%d", bobSavings, index+1))
			}
		})
	}
}

func TestTwoVotersWithRowGapsRestoreEachOtherDuringASumBacklog(t *testing.T) {
	// The adds take less than the idle timeout, and their backlog outlasts both restarts.
	const keyCount, addCount = 100, 30
	config := smallLogs
	config.PieceBytes, config.SnapshotChunkBytes, config.Settings.RepairDelay = 400, 64<<10, convergenceTimeout
	s := startScriptWith(t, config)
	adds := make(operations, keyCount)
	for index := range adds {
		adds[index] = makeAdd(fmt.Sprintf("%s/%d", bobSavings, index), 1)
	}
	s.commitBatch(makePuts(bobSavings, keyCount, "0")...)
	open := s.beginTransaction(s.coordinator, bob).submitWrites(adds...)
	s.awaitLockCount(bob, keyCount)
	for range addCount {
		batches := make([]*transaction, keyCount)
		for index, add := range adds {
			batches[index] = s.submitBatch(s.rival, add)
		}
		for _, batch := range batches {
			batch.requireCommit()
		}
	}
	leader, first, second := s.getInitialMembers(bob)
	crashHosts(first)
	s.fillGroup()
	s.awaitLockCount(bob, keyCount)
	open.submitRollback().awaitSuccess()
	rows := s.holdMessages(messages{class: snapshotRows, key: bob})
	restartWithRowGap := func(host *simulation.Host) {
		s.restartHosts(host)
		s.waitUntil(host.String()+" has row gaps", func() bool { return s.inspectReplica(bob, host).HasRowGaps })
	}
	restartWithRowGap(first)
	crashHosts(second)
	s.commitLargeValue("bobby")
	s.commitLargeValue("bobby")
	restartWithRowGap(second)
	crashHosts(leader)
	rows.dropMessages()
	s.awaitLeaseholder(bob)
	for _, add := range adds {
		s.submitGet(string(add.Key)).requireRows(fmt.Sprintf("%s=%d", add.Key, addCount))
	}
}
