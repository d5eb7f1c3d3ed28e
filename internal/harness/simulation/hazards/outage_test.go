package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestFirstCommitAfterAMajorityLossLocksNoHealthyKey(t *testing.T) {
	for name, loseMajority := range map[string]func(leader, first, second *simulation.Host){
		"followers crash": func(_, first, second *simulation.Host) { crashHosts(first, second) },
		"leader and follower pause": func(leader, first, _ *simulation.Host) {
			leader.Pause()
			first.Pause()
		},
	} {
		for _, delay := range []time.Duration{1500 * time.Millisecond, 8 * time.Second} {
			t.Run(name+" "+delay.String(), func(t *testing.T) {
				s := startScript(t)
				s.runFor(3 * time.Second)
				loseMajority(s.getInitialMembers(bob))
				s.runFor(delay)
				transfer := s.submitBatch(s.coordinator, makeAdd(bob, -10), makeAdd(alice, 10))
				s.runFor(quietPeriod)
				requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 0)
				transfer.requireError(reasonUnavailable)
			})
		}
	}
}

func TestFirstCommitAfterAllReplicasFallSilentLocksNoHealthyKey(t *testing.T) {
	for faultName, silenceHost := range map[string]func(*script, *simulation.Host){
		"pause":     func(_ *script, host *simulation.Host) { host.Pause() },
		"partition": func(s *script, host *simulation.Host) { s.partitionHost(host, s.coordinator) },
	} {
		for commitName, submitTransfer := range map[string]func(*script) *transaction{
			"silent record": func(s *script) *transaction {
				return s.submitBatch(s.coordinator, makeAdd(bob, -10), makeAdd(alice, 10))
			},
			"healthy record": func(s *script) *transaction { return s.submitBatch(s.coordinator, makeTransfer(10)...) },
			"pipelined write": func(s *script) *transaction {
				return s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 10)).submitCommit(makeAdd(alice, -10))
			},
		} {
			t.Run(faultName+" "+commitName, func(t *testing.T) {
				s := startScript(t)
				s.runFor(3 * time.Second)
				s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
				s.runFor(quietPeriod)
				leader, first, second := s.getInitialMembers(bob)
				for _, host := range []*simulation.Host{leader, first, second} {
					silenceHost(s, host)
				}
				s.runFor(1500 * time.Millisecond)
				transfer := submitTransfer(s)
				s.runFor(quietPeriod)
				requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 0)
				transfer.requireError(reasonUnavailable)
			})
		}
	}
}

func TestCommitConfirmsOnlyRoutesWithoutARecentResponse(t *testing.T) {
	s := startScript(t)
	s.runFor(3 * time.Second)
	confirmations := s.recordMessages(messages{class: matchKinds(wire.KindLocate), from: s.coordinator})
	for range 5 {
		s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
		requireEqual(s, "confirmation_count", confirmations.countMessages(), 2)
		s.runFor(time.Second)
	}
}

func TestCommitThatScannedAGroupWithoutAMajorityLocksNoHealthyKey(t *testing.T) {
	s := startScript(t)
	scanner := s.beginTransaction(s.coordinator, alice)
	scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)}).awaitSuccess()
	_, first, second := s.getInitialMembers(bob)
	crashHosts(first, second)
	s.runFor(2 * time.Second)
	scanner.submitCommit(makePut(alice, "0"))
	s.runFor(quietPeriod)
	requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 0)
	scanner.requireError(reasonUnavailable)
}

func TestOutageReportsOfACutOffFollowerDelayNoCommit(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	reports := s.recordMessages(messages{class: matchKinds(wire.KindOutageReport), from: first, to: s.rival})
	s.partitionHost(first, leader, second)
	reports.awaitMessage()
	transfers := s.startStream(makeBatchStream("transfer", 10*time.Millisecond, makeAdd(bob, 1)))
	s.runFor(2 * time.Second)
	s.stopStreams(15*time.Millisecond, transfers)
	requireEqual(s, "failure_kind_count", len(transfers.failures), 0)
}

func TestLimitedScanIgnoresAFailedRangeBeyondItsPage(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(batch, "row"))
	leader, first, _ := s.getInitialMembers(bob)
	crashHosts(leader, first)
	s.submitGet(bob).requireError(reasonUnavailable)
	results := s.holdMessages(messages{class: matchKinds(wire.KindScanResult), key: batch})
	scan := s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(audit)}, Limit: 1, IsLimitFinal: true})
	scan.requirePending()
	results.releaseMessages()
	requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), "batch=row")
	s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(audit)}, Limit: 2, IsLimitFinal: true}).requireError(reasonUnavailable)
}

// openRelayedTransaction puts bob through a coordinator that cannot reach that key's leaseholder. older has a higher priority.
func (s *script) openRelayedTransaction() (relayed, older *transaction) {
	leader, _, _ := s.getInitialMembers(bob)
	s.partitionHost(s.coordinator, leader)
	older = s.beginTransaction(s.rival, alice)
	older.submitGet(alice).awaitSuccess()
	relayed = s.beginLongTransaction(s.coordinator, alice).submitWrites(makePut(bob, "1"))
	s.awaitLockCount(bob, 1)
	s.runFor(2 * time.Second)
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)
	return relayed, older
}

func TestOpenTransactionAcrossAPartialPartition(t *testing.T) {
	t.Run("is passed by a read and commits", func(t *testing.T) {
		s := startScript(t)
		relayed, _ := s.openRelayedTransaction()
		s.requireBalances(100, 100)
		relayed.submitCommit(makePut(bob, "2")).requireCommit()
		s.requireBalances(100, 2)
	})
	t.Run("is wounded", func(t *testing.T) {
		s := startScript(t)
		relayed, older := s.openRelayedTransaction()
		older.submitCommit(makePut(bob, "3")).requireFairLatency()
		relayed.submitCommit().requireError(reasonConflict)
	})
	t.Run("is recovered after a crash", func(t *testing.T) {
		s := startScript(t)
		s.openRelayedTransaction()
		crashHosts(s.coordinator)
		s.runFor(time.Second)
		requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 0)
	})
}
