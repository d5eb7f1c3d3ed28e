package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// slowMajorityCase gives the faults of the zones of bob's leader and of its two followers.
type slowMajorityCase struct {
	hasSlowDisks [3]bool
	// killedIndex is -1 if no replica is killed. The kill follows the start of the slow syncs by killDelay, which may be negative.
	killedIndex int
	killDelay   time.Duration
}

// syncDelays has the values for Host.FixedSyncDelay and Host.SyncDelay.
type syncDelays struct{ fixedDelay, meanDelay time.Duration }

// Each of these majorities needs a slow disk. It must decide every commit and serve later ones while that disk stays slow.
func TestMajorityWithSlowDisksDecidesEveryCommit(t *testing.T) {
	for name, testCase := range map[string]slowMajorityCase{
		"two_followers":           {[3]bool{false, true, true}, -1, 0},
		"leader_and_follower":     {[3]bool{true, true, false}, -1, 0},
		"all_disks":               {[3]bool{true, true, true}, -1, 0},
		"leader_killed_at_once":   {[3]bool{false, true, false}, 0, 400 * time.Millisecond},
		"leader_killed_later":     {[3]bool{false, true, false}, 0, 8 * time.Second},
		"follower_killed_at_once": {[3]bool{true, false, false}, 1, 400 * time.Millisecond},
		"follower_killed_earlier": {[3]bool{false, false, true}, 1, -2 * time.Second},
		"all_disks_and_a_kill":    {[3]bool{true, true, true}, 0, 8 * time.Second},
	} {
		for _, syncs := range []syncDelays{{fixedDelay: 1500 * time.Millisecond}, {fixedDelay: 3 * time.Second}, {meanDelay: 500 * time.Millisecond}, {meanDelay: 1500 * time.Millisecond}} {
			t.Run(fmt.Sprintf("%s/fixed=%v,mean=%v", name, syncs.fixedDelay, syncs.meanDelay), func(t *testing.T) { startSlowScript(t).checkSlowMajority(testCase, syncs) })
		}
	}
}

func (s *slowScript) checkSlowMajority(testCase slowMajorityCase, syncs syncDelays) {
	const faultTime, loadTime, timeout = 3 * time.Second, 15 * time.Second, 10 * time.Second
	leader, first, second := s.getInitialMembers(bob)
	members, coordinator := []*simulation.Host{leader, first, second}, s.observer
	for index, member := range members {
		for _, host := range s.cluster.Hosts {
			if testCase.hasSlowDisks[index] && host.Zone == member.Zone && host != coordinator {
				original := host.SyncDelay
				s.cluster.Schedule(faultTime, func() { host.FixedSyncDelay, host.SyncDelay = syncs.fixedDelay, max(syncs.meanDelay, original) })
				s.heals = append(s.heals, func() { host.FixedSyncDelay, host.SyncDelay = 0, original })
			}
		}
	}
	if testCase.killedIndex >= 0 {
		s.cluster.Schedule(faultTime+testCase.killDelay, func() { members[testCase.killedIndex].Crash(simulation.CrashProcess) })
	}
	var transfers []*transaction
	submitTransfer := func(timeout time.Duration) *transaction {
		transfer := s.createTransaction(coordinator, bob, timeout)
		transfer.call = s.submitRequest(coordinator, &parakvv1.Request{
			TimeoutMicroseconds: uint64(timeout.Microseconds()),
			Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{
				TransactionId: transfer.id, Operations: operations{makeAdd(bob, 1), makeAdd(alice, 1)},
			}},
		})
		return transfer
	}
	startedAt := s.cluster.Now()
	for ; s.cluster.Now() < startedAt+loadTime; s.runFor(50 * time.Millisecond) {
		transfers = append(transfers, submitTransfer(timeout))
	}
	committedCount := 0
	for _, transfer := range transfers {
		s.requireSuccess(s.cluster.RunUntil(parakvv1.MaxCommitOverrun, transfer.IsDone))
		if failure := transfer.Response.GetError(); failure == nil {
			committedCount++
		} else if failure.Reason == parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
			s.Fatalf("error=%q for submitted=%v and completed=%v, expected an outcome", failure.Message, transfer.Submitted-startedAt, transfer.Completed-startedAt)
		}
	}
	// An outcome query needs a recovery, which also resolves the locks of failed coordinators.
	unused := s.createTransaction(coordinator, bob, timeout)
	query := s.submitRequest(coordinator, &parakvv1.Request{
		TimeoutMicroseconds: uint64(time.Minute.Microseconds()),
		Body:                &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: unused.id}},
	})
	s.requireSuccess(s.cluster.RunUntil(2*time.Minute, query.IsDone))
	query.requireOutcome(parakvv1.Outcome_OUTCOME_ABORTED)
	last := submitTransfer(time.Minute)
	s.requireSuccess(s.cluster.RunUntil(2*time.Minute, last.IsDone))
	last.requireCommit()
	s.Logf("committed_count=%d query_latency=%v election_count=%d", committedCount, query.Completed-query.Submitted, s.countEvents("leader_elected"))
	s.healFaults()
	s.requireBalances(100+committedCount+1, 100+committedCount+1)
}
