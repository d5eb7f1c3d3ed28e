package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// startSlowLinkOnSlowDisks raises the send delay of bob's leader to delay within 500 ms, as a filling queue does.
// It returns one second later, when that leader has no lease.
func startSlowLinkOnSlowDisks(t *testing.T, delay time.Duration) *slowScript {
	const stepCount = 10
	s := startSlowScript(t)
	s.setFixedSyncDelay(80 * time.Millisecond)
	s.runLoad(s.coordinator, 4*time.Second)
	leader := s.awaitLeaseholder(bob).Host
	for step := range time.Duration(stepCount) {
		s.delayFrames(delay*(step+1)/stepCount, func(from, _ *simulation.Host) bool { return from == leader })
		s.runFor(50 * time.Millisecond)
	}
	s.runFor(time.Second)
	return s
}

func TestLeaderWhosePromisesArriveExpiredDelaysNoAbort(t *testing.T) {
	const timeout = 2 * time.Second
	for _, delay := range []time.Duration{400 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := startSlowLinkOnSlowDisks(t, delay)
			// The coordinator learns from the response to this get that the group has no lease.
			s.submitGets(s.coordinator, 1, 1, bob)
			s.runFor(delay + 200*time.Millisecond)
			var commits []call
			for ; len(commits) < 100; s.runFor(37 * time.Millisecond) {
				commits = append(commits, s.submitTimedCommit(true, timeout, operations{makePut(fmt.Sprint(bob, "/", len(commits)), "1"), makePut(fmt.Sprint(alice, "/", len(commits)), "1")}))
			}
			s.runFor(20 * time.Second)
			for _, commit := range commits {
				commit.awaitResponse()
				requireBelow(s.script, "latency", commit.Completed-commit.Submitted, timeout)
			}
		})
	}
}

func TestLeaderWithASlowLinkIsReplacedOnSlowDisks(t *testing.T) {
	s := startSlowLinkOnSlowDisks(t, 500*time.Millisecond)
	s.runFor(maxSlowLinkFailoverTime)
	get := s.submitGets(s.coordinator, 1, 1, bob)[0]
	s.runFor(20 * time.Second)
	requireEqual(s.script, "has_response", get.Response != nil, true)
	s.submitGet(bob).awaitSuccess() // The leader is replaced once its fast round trips have left GetLeastRoundTrip.
	var violation error
	if latency := get.Completed - get.Submitted; get.Response.GetError() != nil || latency > time.Second {
		violation = fmt.Errorf("error=%v after duration=%v, expected a value within 1s", get.Response.GetError(), latency)
	}
	testcheck.ExpectFailure(t, "On slow disks, a leader with a slow link stops its groups", violation)
}

// Every link has a backlog, so no other replica could get a lease either.
func TestBacklogOnAllLinksBesideSlowDisksMovesNoLease(t *testing.T) {
	const stepCount = 10
	s := startSlowScript(t)
	s.setFixedSyncDelay(80 * time.Millisecond)
	s.runLoad(s.coordinator, 4*time.Second)
	term := s.awaitLeaseholder(bob).Term
	for step := range time.Duration(stepCount) {
		s.delayFrames(225*time.Millisecond*(step+1)/stepCount, func(_, _ *simulation.Host) bool { return true })
		s.runFor(50 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	s.isHealed = true
	s.runFor(2 * time.Second)
	requireEqual(s.script, "term", s.awaitLeaseholder(bob).Term, term)
}
