package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// A client takes two seconds of UNAVAILABLE for a lost majority, and reports its commit as ambiguous.
func TestFailoverOnSlowDisksIsNoUnavailableGroup(t *testing.T) {
	for _, syncDelay := range []time.Duration{500 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			s := startSlowScript(t)
			leader, _, _ := s.getInitialMembers(bob)
			for _, host := range s.cluster.Hosts {
				makeDiskFault(syncDelay)(s, host)
			}
			s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1))
			s.runFor(400 * time.Millisecond)
			leader.Crash(simulation.CrashProcess)
			get := s.submitGets(s.coordinator, 1, 1, bob)[0]
			s.runFor(20 * time.Second)
			if get.Response == nil || get.Response.GetError() != nil {
				t.Fatalf("response=%v after duration=%v, expected a value", get.Response, get.Completed-get.Submitted)
			}
		})
	}
}

func TestCommitOnSlowDisksSucceedsWithATwofoldTimeout(t *testing.T) {
	s := startSlowScript(t)
	for _, host := range s.cluster.Hosts {
		makeDiskFault(250*time.Millisecond)(s, host)
	}
	timeout := 2 * s.runLoad(s.coordinator, 8*time.Second)
	commit := s.submitTimedCommit(true, timeout, operations{makeAdd(alice, 1), makeAdd(bob, 1)})
	s.runFor(2 * timeout)
	requireEqual(s.script, "has_response", commit.Response != nil, true)
	if failure := commit.Response.GetError(); failure != nil {
		t.Fatalf("error=%v with timeout=%v", failure, timeout)
	}
}

// The congestion delay is zero while only one zone lags, but the election needs the slow follower's syncs.
func TestFailoverBesideOneSlowDiskIsNoUnavailableGroup(t *testing.T) {
	s := startSlowScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	makeDiskFault(500*time.Millisecond)(s, follower)
	s.runLoad(s.coordinator, 4*time.Second)
	leader.Crash(simulation.CrashProcess)
	get := s.submitGets(s.coordinator, 1, 1, bob)[0]
	s.runFor(20 * time.Second)
	requireEqual(s.script, "has_response", get.Response != nil, true)
	s.submitGet(bob).awaitSuccess() // The two remaining replicas have elected a leader.
	if failure := get.Response.GetError(); failure != nil {
		t.Fatalf("error=%v after duration=%v, expected a value", failure, get.Completed-get.Submitted)
	}
}

// With equal syncs, a transfer waits for the one in progress and for its own.
func TestNoCommitOnSlowDisksIsRefusedWithATimeoutOfFourSyncs(t *testing.T) {
	for _, syncDelay := range []time.Duration{250 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			s := startSlowScript(t)
			for _, host := range s.cluster.Hosts {
				host.FixedSyncDelay = syncDelay
				s.heals = append(s.heals, func() { host.FixedSyncDelay = 0 })
			}
			s.runFor(10 * time.Second)
			timeout := 4 * syncDelay
			var commits []call
			for ; len(commits) < 200; s.runFor(37 * time.Millisecond) {
				commits = append(commits, s.submitTimedCommit(true, timeout, operations{makeAdd(alice, 1), makeAdd(bob, 1)}))
			}
			for _, commit := range commits {
				commit.requireCommit()
				commit.requireLatency(0, timeout)
			}
		})
	}
}

// Such a commit's syncs begin only when it gets its lock.
func TestCommitThatHasWaitedForALockOnSlowDisksRespondsWithinItsTimeout(t *testing.T) {
	const syncDelay, timeout = 600 * time.Millisecond, 2 * time.Second
	s := startSlowScript(t)
	for _, host := range s.cluster.Hosts {
		host.FixedSyncDelay = syncDelay
		s.heals = append(s.heals, func() { host.FixedSyncDelay = 0 })
	}
	s.runFor(10 * time.Second)
	var commits []call
	for ; len(commits) < 200; s.runFor(37 * time.Millisecond) {
		key := fmt.Sprintf("%s/%d", bob, len(commits)%20)
		commits = append(commits, s.submitTimedCommit(true, timeout, operations{makePut(fmt.Sprintf("%s/%d", alice, len(commits)), "1"), makePut(key, "1")}))
	}
	for _, commit := range commits {
		commit.awaitResponse()
		requireBelow(s.script, "latency", commit.Completed-commit.Submitted, timeout)
	}
}

func (s *slowScript) setFixedSyncDelay(syncDelay time.Duration) {
	for _, host := range s.cluster.Hosts {
		host.FixedSyncDelay = syncDelay
		s.heals = append(s.heals, func() { host.FixedSyncDelay = 0 })
	}
}

// The second commit waits for the sync of the first and for its own, which together take 1 s.
func TestCommitWhoseSyncsHaveDoubledUsesItsWholeTimeout(t *testing.T) {
	const syncDelay, timeout = 250 * time.Millisecond, 1200 * time.Millisecond
	s := startSlowScript(t)
	s.setFixedSyncDelay(syncDelay)
	s.runLoad(s.coordinator, 8*time.Second)
	s.runFor(3 * time.Second)
	s.setFixedSyncDelay(2 * syncDelay)
	s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1))
	s.runFor(20 * time.Millisecond)
	writes := operations{makeAdd(alice, 1), makeAdd(bob, 1)}
	commit, control := s.submitTimedCommit(true, timeout, writes), s.submitTimedCommit(true, 10*timeout, writes)
	control.requireCommit()
	control.requireLatency(0, timeout)
	commit.requireCommit()
	commit.requireLatency(0, timeout)
}

// An abort would usually take longer than the rest of the commit. Syncs take from 83 to 500 ms.
func TestNoCommitOnDisksWithRandomSyncsIsAbortedWithATimeoutOfFiveSyncs(t *testing.T) {
	const timeout = 1200 * time.Millisecond
	s := startSlowScript(t)
	for _, host := range s.cluster.Hosts {
		makeDiskFault(250*time.Millisecond)(s, host)
	}
	s.runFor(8 * time.Second)
	var commits []call
	for ; len(commits) < 900; s.runFor(47 * time.Millisecond) {
		commits = append(commits, s.submitTimedCommit(true, timeout, operations{makeAdd(alice, 1), makeAdd(bob, 1), makePut(fmt.Sprint(carol, "/", len(commits)), "1")}))
	}
	for _, commit := range commits {
		commit.requireCommit()
		commit.requireLatency(0, timeout)
	}
}

func TestCommitOnSlowDisksIsAbortedInTimeIfALeaseholderPauses(t *testing.T) {
	const syncDelay, timeout = 250 * time.Millisecond, 1200 * time.Millisecond
	s := startSlowScript(t)
	s.setFixedSyncDelay(syncDelay)
	s.runFor(10 * time.Second)
	leaseholder := s.awaitLeaseholder(bob).Host
	leaseholder.Pause()
	commit := s.submitTimedCommit(true, timeout, operations{makeAdd(alice, 1), makeAdd(bob, 1)})
	commit.requireError(reasonUnavailable)
	requireBelow(s.script, "latency", commit.Completed-commit.Submitted, timeout)
	leaseholder.Resume()
}

// The failover needs nearly five syncs in succession.
func TestFailoverOnVerySlowDisksEndsWithinTheDefaultTimeout(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.setFixedSyncDelay(2500 * time.Millisecond)
	s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1))
	s.runFor(400 * time.Millisecond)
	leader.Crash(simulation.CrashProcess)
	get := s.submitGets(s.coordinator, 1, 1, bob)[0]
	s.runFor(30 * time.Second)
	requireEqual(s.script, "has_response", get.Response != nil, true)
	s.submitGet(bob).awaitSuccess() // The two remaining replicas have elected a leader.
	var violation error
	if failure := get.Response.GetError(); failure != nil {
		violation = fmt.Errorf("error=%q after duration=%v, expected a value", failure.Message, get.Completed-get.Submitted)
	}
	testcheck.ExpectFailure(t, "A failover on very slow disks outlasts the default timeout", violation)
}
