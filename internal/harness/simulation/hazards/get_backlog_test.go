package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// submitLargeGet reads 250 keys of one group, the first of which is prefix.
func (s *script) submitLargeGet(prefix string) call {
	keys := []string{prefix}
	for len(keys) < 250 {
		keys = append(keys, fmt.Sprintf("%s/%d", prefix, len(keys)))
	}
	return s.submitGet(keys...)
}

// The simulation counts no CPU time, so this counts the gets that reach a leaseholder whose responses are late.
func TestBacklogOfLargeGetsWaitsAtTheCoordinator(t *testing.T) {
	const getCount = 500
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	reads := messages{class: matchKinds(wire.KindRead), key: carol}
	held := s.holdMessages(reads)
	slow := s.submitLargeGet(carol)
	s.runFor(quietPeriod)
	held.releaseMessages()
	slow.awaitSuccess()

	held = s.holdMessages(reads)
	var gets []call
	for range getCount {
		gets = append(gets, s.submitLargeGet(carol))
	}
	s.runFor(quietPeriod)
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

func TestWaitingGetsOfASlowGroupLeaveRequestMemoryToOthers(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	// Each period has a slow success, so the gets keep their slots. Their total exceeds max_request_bytes.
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
