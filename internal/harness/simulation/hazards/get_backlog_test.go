package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
)

// submitLargeGet reads 250 keys of one group, the first of which is prefix.
func (s *script) submitLargeGet(prefix string) call {
	keys := []string{prefix}
	for len(keys) < 250 {
		keys = append(keys, fmt.Sprintf("%s/%d", prefix, len(keys)))
	}
	return s.submitGet(keys...)
}

// reportQueueDelay sets the standing delay in the frames of host, because the simulation counts no CPU time.
func (s *script) reportQueueDelay(host *simulation.Host, delay time.Duration) {
	intercept := s.cluster.Network.Interceptor
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.From == host.GetID() {
			header, _ := frame.Decode()
			header.QueueDelay = uint64(delay)
			frame.Data = append(codec.Append(nil, &header), frame.Data[wire.FrameHeaderBytes:]...)
		}
		return intercept(frame)
	}
	s.heals = append(s.heals, func() { s.cluster.Network.Interceptor = intercept })
}

// This counts the gets that reach a busy leaseholder, whose responses are late. Admission ignores that delay in a single node.
func TestBacklogOfLargeGetsWaitsAtTheCoordinator(t *testing.T) {
	const getCount = 500
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	reads := messages{class: matchKinds(wire.KindRead), key: carol}
	leaseholder, _, _ := s.getInitialMembers(carol)
	s.transferLease(bob, leaseholder)
	s.reportQueueDelay(leaseholder, 10*time.Millisecond)
	s.submitLargeGet(carol).awaitSuccess()

	held := s.holdMessages(reads)
	var gets []call
	for range getCount {
		gets = append(gets, s.submitLargeGet(carol))
	}
	for range 10 {
		s.submitGet(bob) // Its response repeats the report.
		s.runFor(quietPeriod / 10)
	}
	requireBelow(s, "sent_count", held.countMessages(), getCount/8)
	s.submitGet(bob).requireLatency(0, 20*time.Millisecond)
	s.submitBatch(s.observer, makeTransfer(10)...).requireLatency(0, 20*time.Millisecond)
	held.releaseMessages()
	for _, get := range gets {
		get.awaitSuccess()
	}
}

func TestLargeGetsOfAStalledKeyOrGroupDelayNoOthers(t *testing.T) {
	for name, stallGets := range map[string]func(s *script) *capture{
		"key": func(s *script) *capture {
			_, replies := s.stageTransfer(10 * time.Second)
			return replies
		},
		"group": func(s *script) *capture { return s.holdMessages(messages{class: matchKinds(wire.KindRead), key: bob}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{ShardCount: 1})
			held := stallGets(s)
			var stalled, others []call
			for index := range 500 {
				stalled = append(stalled, s.submitLargeGet(bob))
				if index%10 == 0 {
					others = append(others, s.submitLargeGet(carol))
				}
				s.runFor(time.Millisecond)
			}
			for _, get := range others {
				get.requireLatency(0, 20*time.Millisecond)
			}
			requireEqual(s, "is_first_done", stalled[0].IsDone(), false)
			held.releaseMessages()
			for _, get := range stalled {
				get.awaitSuccess()
			}
		})
	}
}

// The gets of the slow group also read a key of the healthy group, and wait up to 500 ms.
func TestLargeGetsOfASlowGroupDelayNoOthers(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	slowKeys := []string{carol}
	for len(slowKeys) < 250 {
		slowKeys = append(slowKeys, fmt.Sprintf("%s/%d", bob, len(slowKeys)))
	}
	var slow, others []call
	for range 4 {
		held := s.holdMessages(messages{class: matchKinds(wire.KindRead), key: bob})
		for index := range 100 {
			slow = append(slow, s.submitGet(slowKeys...))
			if index%4 == 0 {
				others = append(others, s.submitLargeGet(carol))
			}
			s.runFor(5 * time.Millisecond)
		}
		held.releaseMessages()
	}
	for _, get := range others {
		get.awaitSuccess()
		get.requireLatency(0, 20*time.Millisecond)
	}
	for _, get := range slow {
		get.awaitSuccess()
	}
}

// An idle leaseholder reports the rise of its round trips as a standing delay.
func TestLargeGetsOfAGroupWithNewlySlowLinksDelayNoOthers(t *testing.T) {
	const maxLatency = 20 * time.Millisecond
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	leaseholder, _, _ := s.getInitialMembers(bob)
	s.reportQueueDelay(leaseholder, admission.ConvertRoundQueueing(250*time.Millisecond))
	s.submitLargeGet(bob).awaitSuccess()
	slowKeys := []string{carol}
	for len(slowKeys) < 250 {
		slowKeys = append(slowKeys, fmt.Sprintf("%s/%d", bob, len(slowKeys)))
	}
	held := s.holdMessages(messages{class: matchKinds(wire.KindRead), key: bob})
	for range 200 {
		s.submitGet(slowKeys...)
	}
	s.runFor(5 * time.Millisecond)
	healthy := s.submitLargeGet(carol)
	s.runFor(250 * time.Millisecond)
	held.releaseMessages()
	healthy.awaitSuccess()
	var violation error
	if latency := healthy.Completed - healthy.Submitted; latency >= maxLatency {
		violation = fmt.Errorf("latency=%v, expected below %v", latency, maxLatency)
	}
	testcheck.ExpectFailure(t, "Newly slow links make the large gets of healthy keys fail", violation)
}

// A transfer with a slow group holds its lock in a healthy one, so slow gets wait in every group.
func TestLargeGetsThatWaitForSlowTransfersDelayNoOthersOfTheirGroup(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	var slow, others []call
	for range 4 {
		transfer, replies := s.stageTransfer(10 * time.Second)
		for index := range 100 {
			slow = append(slow, s.submitLargeGet(bob))
			if index%4 == 0 {
				others = append(others, s.submitLargeGet(bobSavings))
			}
			s.runFor(4 * time.Millisecond)
		}
		requireEqual(s, "is_last_done", slow[len(slow)-1].IsDone(), false)
		replies.releaseMessages()
		transfer.requireCommit()
	}
	for _, get := range others {
		get.awaitSuccess()
		get.requireLatency(0, 20*time.Millisecond)
	}
	for _, get := range slow {
		get.awaitSuccess()
	}
}

// The simulation counts no CPU time, so this shows one cost that a backlog adds to a large get:
// a group that responds late has newer versions, so the other group is read again.
func TestBacklogAddsNoCallToALargeGet(t *testing.T) {
	const getCount, accountCount = 20, 250
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	var accounts []string
	for index := range accountCount {
		accounts = append(accounts, fmt.Sprintf("%s/%d", []string{bob, carol}[index%2], index))
	}
	countCalls := func(isDelayed bool) int {
		sent := s.recordMessages(messages{class: matchKinds(wire.KindRead)})
		held := s.holdMessages(messages{class: matchKinds(wire.KindRead), key: carol})
		if !isDelayed {
			held.releaseMessages()
		}
		var gets []call
		var commits []*transaction
		for index := range getCount {
			commits = append(commits, s.submitBatch(s.rival, makePut(accounts[index], "1")))
			gets = append(gets, s.submitGet(accounts...))
			s.runFor(2 * time.Millisecond)
		}
		held.releaseMessages()
		for index, get := range gets {
			get.awaitSuccess()
			commits[index].requireCommit()
		}
		return sent.countMessages()
	}
	steadyCount, backlogCount := countCalls(false), countCalls(true)
	var violation error
	if backlogCount > steadyCount {
		violation = fmt.Errorf("call_count=%d in a backlog, and %d without, for get_count=%d", backlogCount, steadyCount, getCount)
	}
	testcheck.ExpectFailure(t, "Large gets of busy keys recover slowly from a pause", violation)
}

func TestWaitingGetsOfASlowGroupLeaveRequestMemoryToOthers(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	// Each period has a slow success. The total of the gets exceeds max_request_bytes.
	for range 20 {
		held := s.holdMessages(messages{class: matchKinds(wire.KindRead), key: bob})
		for range 10 {
			for range 50 {
				s.submitLargeGet(bob)
			}
			s.runFor(10 * time.Millisecond)
		}
		held.releaseMessages()
	}
	s.holdMessages(messages{class: matchKinds(wire.KindRead), key: bob})
	s.runFor(10 * time.Millisecond)
	for range 200 {
		s.submitLargeGet(bob)
	}
	s.runFor(10 * time.Millisecond)
	get := s.submitLargeGet(carol)
	get.awaitSuccess()
	get.requireLatency(0, 20*time.Millisecond)
}
