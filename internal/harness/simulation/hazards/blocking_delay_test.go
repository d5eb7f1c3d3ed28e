package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestSlowCallToAHealthyLeaseholderCountsAsBlocking(t *testing.T) {
	s := startScript(t)
	holder := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	s.holdMessages(messages{class: matchKinds(wire.KindReadResult), to: s.coordinator})
	read := holder.submitGet(bob)
	s.runFor(50 * time.Millisecond)
	s.submitBatch(s.rival, makeAdd(alice, 1)).requireLatency(blockingLimit, blockingLimit+maxReleaseDelay)
	read.requireError(reasonConflict)
}

func TestIdleTransactionsThatFillTheLockBudgetReachTheBlockingLimit(t *testing.T) {
	s := startScript(t)
	var holders []*transaction
	for index, host := range []*simulation.Host{s.coordinator, s.observer} {
		holders = append(holders, s.openLargeTransactions(host, fmt.Sprint(alice, "/", index), limits.GroupLockBudgetBytes/8)...)
	}
	small := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "7"))
	s.awaitLockCount(alice, limits.GroupLockBudgetBytes/4/len(largestValue)+1)
	s.runFor(blockingLimit)
	s.submitBatch(s.rival, makePut("alice/large", largestValue)).requireOverload("lock budget")
	s.runFor(maxReleaseDelay)
	s.submitBatch(s.rival, makePut("alice/large", largestValue)).requireCommit()
	holders[0].submitCommit().requireError(reasonConflict)
	small.submitCommit().requireCommit()
}
