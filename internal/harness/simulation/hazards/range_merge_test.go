package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// addBoundary splits as placement does, and waits until every node knows that.
func (s *script) addBoundary(key string) {
	s.Helper()
	s.editDirectory(func(next *directory.Directory) error {
		_, err := next.AddBoundaries(directory.BoundaryBySize, []byte(key))
		return err
	})
	s.awaitDirectory(s.cluster.Hosts...)
}

func (s *script) removeBoundary(key string) {
	s.Helper()
	s.editDirectory(func(next *directory.Directory) error { return next.RemoveBoundaries([]byte(key)) })
}

// handOverRange is handOver for a key that already starts a range, whose boundary stays removable.
func (s *script) handOverRange(key, targetKey string) {
	s.Helper()
	s.editDirectory(func(next *directory.Directory) error {
		return next.RequestHandover(next.FindGroup([]byte(key)), s.findGroup(targetKey), []int{next.FindRangeIndex([]byte(key))})
	})
	requireEqual(s, "group of "+key, s.awaitHandover(key), s.findGroup(targetKey))
}

// The record lists one key per range of its directory version. If the resolution missed
// a lock, the record would go, and that lock would abort once the outcome has expired.
func TestRecordOutlivesALockInARangeThatHasMerged(t *testing.T) {
	const reserve = bob + "/reserve"
	for name, test := range map[string]struct{ before, after func(*script) }{
		"a range that was split off absorbs an older one": {
			func(s *script) { s.addBoundary(bob + "/t") },
			func(s *script) {
				s.addBoundary(reserve)
				s.removeBoundary(bob + "/t")
				s.handOverRange(reserve, carol)
			},
		},
		"the record has a merged range": {
			func(s *script) {
				s.addBoundary(bobSavings)
				s.removeBoundary(bobSavings)
				s.awaitDirectory(s.coordinator)
			},
			func(s *script) {
				s.addBoundary(bobSavings)
				s.handOverRange(bobSavings, carol)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWithShortRetention(t).openSavings()
			test.before(s)
			s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
			s.createTransaction(s.coordinator, alice, 4*shortRetention).submitBatch(makeSplitTransfer()...)
			s.awaitLockCount(bob, 2)
			s.awaitRecordCount(alice, 1)
			test.after(s)
			s.holdMessages(messages{class: resolutions, key: carol})
			s.holdMessages(messages{class: recoveryRequests})
			crashHosts(s.coordinator)
			s.awaitEvent("recovery_committed")
			s.runFor(8 * shortRetention)
			s.healFaults()
			s.requireSplitTransferCount(1)
		})
	}
}

// A transaction caches the index of each key's range, which may exceed the range count after a merge.
func TestRejectionThatArrivesAfterAMergeAbortsItsTransaction(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(batch, "fee"))
	s.addBoundary(carol + "/")
	s.waitUntilConverged()
	replies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	lateWrite := s.holdMessages(messages{class: prepares, key: carol})
	transfer := s.submitBatch(s.coordinator, makePutIfAbsent(carol+"/receipt", "receipt"), makePutIfAbsent(batch, "other"))
	s.awaitEvent("rejection_fenced")
	s.removeBoundary(carol + "/")
	s.awaitDirectory(s.coordinator)
	replies.releaseMessages()
	s.runFor(10 * time.Millisecond)
	lateWrite.releaseMessages()
	requireEqual(s, "operation_index", transfer.requireError(reasonConditionFailed).Condition.OperationIndex, 1)
}

func TestNodeThatMissesAMergeServesBothPartsAndThenFollows(t *testing.T) {
	s := startScript(t).openSavings()
	s.addBoundary(bobSavings)
	s.handOverRange(bobSavings, carol)
	s.awaitDirectory(s.cluster.Hosts...)
	offers := s.isolateDirectory(s.coordinator)
	s.handOverRange(bobSavings, bob)
	s.removeBoundary(bobSavings)
	transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
	s.runFor(quietPeriod)
	offers.releaseMessages()
	transfer.requireCommit()
	s.awaitDirectories(func(d *directory.Directory) bool { return d.FindBoundary([]byte(bobSavings)) == nil })
	s.requireSplitTransferCount(1)
}

func TestTimeOrderedKeysWithExpiryKeepAConstantRangeCount(t *testing.T) {
	t.Parallel()
	const age, rowsPerSecond = 10 * time.Second, 8
	cluster, err := simulation.NewCluster(simulation.Config{Seed: *seed, NodeCount: 6, Settings: directory.Settings{MaxRangeBytes: 2 << 10}})
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	s := &script{T: t, cluster: cluster, observer: cluster.Hosts[0]}
	s.waitUntilConverged()
	s.setExpiryRule(age)
	for second := range 70 {
		s.submitBatch(s.observer, makePuts(fmt.Sprintf("bob/%04d", second), rowsPerSecond, strings.Repeat("v", 20))...).requireCommit()
		s.runFor(time.Second)
		// A second's rows fill half a range, so the count would reach 70 without merges.
		requireBelow(s, "range_count", len(cluster.GetLatestDirectory().Ranges), 45)
	}
	s.requireSuccess(cluster.RunUntil(2*convergenceTimeout, func() bool { return len(cluster.GetLatestDirectory().Ranges) == 1 }))
	s.requireEvent("range_merged")
	s.waitUntilConverged()
}
