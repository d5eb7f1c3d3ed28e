package hazards

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// nearZeroLoad is one second of 2,000 transfers between bob, who has almost no money, and a funded account.
type nearZeroLoad struct {
	creditPercent int
	maxAmount     int64
}

func (load nearZeroLoad) submitTransfers(s *script) (transfers []*transaction, deltas []int64) {
	random := rand.New(rand.NewPCG(*seed, 0))
	s.commitBatch(makePut(alice, "1000000"), makePut(bob, "0"))
	for index := range 2000 {
		delta := 1 + random.Int64N(load.maxAmount)
		if random.IntN(100) >= load.creditPercent {
			delta = -delta
		}
		request := makePutIfAbsent(fmt.Sprintf("%s/%d", audit, index), "done")
		transfers = append(transfers, s.submitBatch(s.cluster.Hosts[6+index%3], request, makeAdd(bob, delta), makeAdd(alice, -delta)))
		deltas = append(deltas, delta)
		s.runFor(500 * time.Microsecond)
	}
	return transfers, deltas
}

func TestAccountNearZeroDecidesEveryTransferPromptly(t *testing.T) {
	for _, load := range []nearZeroLoad{{40, 1}, {40, 100}, {50, 100}, {10, 100}} {
		t.Run(fmt.Sprintf("%+v", load), func(t *testing.T) {
			s := startScript(t)
			transfers, deltas := load.submitTransfers(s)
			var balance int64
			latenciesByIsDebit := map[bool][]time.Duration{}
			for index, transfer := range transfers {
				isDebit := deltas[index] < 0
				if transfer.awaitResponse().GetError() == nil {
					balance += deltas[index]
				} else if decline := transfer.requireError(reasonConditionFailed).Condition; index%10 == 0 {
					s.submitGetAt(hlc.Timestamp(decline.ReadTimestamp), bob).requireRows("bob=" + string(decline.CurrentValue))
				}
				latenciesByIsDebit[isDebit] = append(latenciesByIsDebit[isDebit], transfer.Completed-transfer.Submitted)
			}
			s.requireBalances(1000000-int(balance), int(balance))
			for _, isDebit := range []bool{false, true} {
				latencies := slices.Sorted(slices.Values(latenciesByIsDebit[isDebit]))
				p99 := latencies[len(latencies)*99/100]
				t.Logf("load=%v is_debit=%t p50=%v p99=%v", load, isDebit, latencies[len(latencies)/2], p99)
				requireBelow(s, "p99", p99, 50*time.Millisecond)
			}
		})
	}
}

func TestDebitSpendsACommittedCreditBeforeItsResolution(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: resolutions, key: bob})
	s.submitBatch(s.coordinator, makeTransfer(50)...).requireCommit()
	debit := s.beginTransaction(s.rival, alice).submitWrites(makeAdd(bob, -150))
	s.awaitLockCount(bob, 2)

	// The successor has both locks, and does not know that the credit has committed.
	s.moveLease(bob)
	s.runFor(quietPeriod)
	s.commitBatch(makeAdd(bob, 1))
	overdraft := s.submitBatch(s.observer, makeAdd(bob, -2))
	overdraft.requirePending()
	debit.submitCommit().requireCommit()
	requireEqual(s, "current_value", string(overdraft.requireError(reasonConditionFailed).Condition.CurrentValue), "1")
	s.requireBalances(50, 1)
}
