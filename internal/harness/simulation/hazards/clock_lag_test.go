package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func (s *script) setWallClockOffsets(offset time.Duration) {
	for _, host := range s.cluster.Hosts {
		host.WallClockOffset = offset
	}
}

func (s *script) listHostsExcept(excluded *simulation.Host) []*simulation.Host {
	return slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host == excluded })
}

func (s *script) freezeHosts(duration time.Duration, hosts []*simulation.Host) {
	for _, host := range hosts {
		host.PauseWithClock()
		s.cluster.Schedule(duration, host.Resume)
	}
	s.runFor(duration + time.Millisecond)
}

// All other clocks lag the coordinator's by the delay of its frames. The write arrives half of that past its deadline.
func TestLeaseholderWithALaggingClockAcceptsNoWritePastItsDeadline(t *testing.T) {
	s := startScript(t)
	s.setWallClockOffsets(-time.Hour)
	_, _, coordinator := s.getInitialMembers(bob)
	const lag, timeout = 500 * time.Millisecond, 2 * time.Second
	network, delay := s.cluster.Network, lag
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.From != coordinator.GetID() {
			return s.interceptFrame(frame)
		}
		network.DeliverFrame(frame, delay)
		return simulation.FrameDrop
	}
	s.runFor(2 * lag)
	s.freezeHosts(2*lag, s.listHostsExcept(coordinator))
	s.runFor(2 * lag)
	s.createTransaction(coordinator, bob, 2*timeout).submitBatch(makePut(bob, "100")).requireCommit()

	delay = timeout + lag/2
	s.createTransaction(coordinator, bob, timeout).submitBatch(makePut(bob, "110"))
	s.runFor(timeout)
	s.submitGet(bob).requireRows("bob=100")
	s.runFor(lag)
	s.submitGet(bob).requireRows("bob=100")
	network.Interceptor = s.interceptFrame
}

// The coordinator's clock steps ahead of all others after their latest round trip to it, so the write's own frame carries the step.
func TestLeaseholderWithoutARecentRoundTripAcceptsNoWritePastItsDeadline(t *testing.T) {
	s := startScript(t)
	s.setWallClockOffsets(-time.Hour)
	coordinator := s.coordinator
	const lag, timeout = 150 * time.Millisecond, 2 * time.Second
	s.runFor(2 * timeout)
	s.submitBatch(coordinator, makePut(bob, "100")).requireCommit()
	network := s.cluster.Network
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.From != coordinator.GetID() {
			return s.interceptFrame(frame)
		}
		network.DeliverFrame(frame, timeout+lag/2)
		return simulation.FrameDrop
	}
	s.freezeHosts(lag, s.listHostsExcept(coordinator))
	s.createTransaction(coordinator, bob, timeout).submitBatch(makePut(bob, "110"))
	s.runFor(timeout)
	s.submitGet(bob).requireRows("bob=100")
	s.runFor(lag)
	s.submitGet(bob).requireRows("bob=100")
	network.Interceptor = s.interceptFrame
}

// The leaseholder sees what it would see if the write had been sent after the read.
func TestLeaseholderWithAFrozenClockAcceptsNoWritePastItsDeadline(t *testing.T) {
	s := startScript(t)
	s.setWallClockOffsets(-time.Hour)
	otherHosts := s.listHostsExcept(s.coordinator)
	writes := s.holdMessages(messages{class: prepares, from: s.coordinator})
	s.createTransaction(s.coordinator, bob, stepTimeout).submitBatch(makePut(bob, "110"))
	writes.awaitMessage()
	killHosts(s.coordinator)
	s.freezeHosts(stepTimeout, otherHosts)
	s.submitGet(bob).requireRows("bob=100")
	writes.releaseMessages()
	s.runFor(time.Second)
	var violation error
	if rows := formatRows(s.submitGet(bob).awaitSuccess().GetGet().Rows); rows != "bob=100" {
		violation = fmt.Errorf("rows=%s after a read of bob=100 past the deadline", rows)
	}
	testcheck.ExpectFailure(t, "A delayed write can land past its deadline on a lagging clock", violation)
}

func startWithLateWallClocks(t *testing.T, retention time.Duration) *script {
	t.Helper()
	s := startScriptWith(t, simulation.Config{Settings: directory.Settings{HistoryRetention: retention, OutcomeRetention: retention}})
	_, late, _ := s.getInitialMembers(bob)
	// The offsets stand for a stop of one hour, which the clocks of one zone have missed.
	crashHosts(s.cluster.Hosts...)
	for _, host := range s.cluster.Hosts {
		if host.Zone != late.Zone {
			host.WallClockOffset = time.Hour
		}
	}
	s.restartHosts(slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host.Zone == s.observer.Zone })...)
	s.awaitLeaseholder(bob)
	return s
}

func TestCorrectionOfALateWallClockShortensNoRetention(t *testing.T) {
	const retention = 20 * time.Second
	s := startWithLateWallClocks(t, retention)
	absent, _, _ := s.getInitialMembers(bob)
	credit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	commitTimestamp := credit.requireCommit()
	requireRetained := func() {
		s.Helper()
		credit.queryOutcome().requireOutcome(outcomeCommitted)
		s.submitGetAt(commitTimestamp, bob).requireRows("bob=110")
	}

	absent.Stop()
	for _, host := range s.cluster.Hosts {
		if host.WallClockOffset = time.Hour; host != absent {
			host.Restart()
		}
	}
	s.runFor(2 * time.Second)
	requireBelow(s, "commit_timestamp plus half of the step", commitTimestamp.Add(time.Hour/2), s.commitBatch(makeAdd(bob, 1)))
	requireRetained()
	killHosts(s.cluster.Hosts...)
	s.healFaults()
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == absent })
	s.runFor(retention / 2)
	requireRetained()

	s.runFor(retention)
	s.submitGetAt(commitTimestamp, bob).requireError(reasonHistoryExpired)
	credit.queryOutcome().requireOutcome(outcomeExpired)
}

func TestCorrectionOfALateWallClockAtAFullRestartShortensNoRetention(t *testing.T) {
	const retention = 20 * time.Second
	s := startWithLateWallClocks(t, retention)
	credit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	commitTimestamp := credit.requireCommit()
	s.runFor(time.Second)
	killHosts(s.cluster.Hosts...)
	s.setWallClockOffsets(time.Hour)
	s.healFaults()
	credit.queryOutcome().requireOutcome(outcomeCommitted)
	s.submitGetAt(commitTimestamp, bob).requireRows("bob=110")
	s.runFor(retention * 3 / 2)
	s.submitGetAt(commitTimestamp, bob).requireError(reasonHistoryExpired)
}
