package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leaseholder loses its links to all replicas of the transfer's other group, and keeps its lease.
func TestRecoveryCrossesAPartitionBetweenALeaseholderAndAWholeGroup(t *testing.T) {
	for partitionedKey, otherKey := range map[string]string{alice: bob, bob: alice} {
		for _, lostKey := range []string{"", alice, bob} {
			t.Run(fmt.Sprintf("partitioned=%s lost_prepare=%s", partitionedKey, lostKey), func(t *testing.T) {
				s := startScript(t)
				lost := messages{class: prepareBatches, key: lostKey}
				if lostKey == "" {
					lost = messages{class: matchKinds(wire.KindDecide)}
				}
				held := s.holdMessages(lost)
				s.submitBatch(s.coordinator, makeTransfer(10)...)
				held.awaitMessage()
				s.runFor(20 * time.Millisecond)
				leaseholder := s.awaitLeaseholder(partitionedKey).Host
				first, second, third := s.getInitialMembers(otherKey)
				s.partitionHost(leaseholder, first, second, third)
				crashHosts(s.coordinator)
				held.dropMessages()

				read := s.submitGet(alice, bob)
				read.awaitSuccess()
				requireBelow(s, "latency", read.Completed-read.Submitted, time.Second)
				if lostKey == "" {
					s.requireBalances(90, 110)
				} else {
					s.requireBalances(100, 100)
				}
				s.submitBatch(s.rival, makePut(alice, "1"), makePut(bob, "1")).requireCommit()
				requireEqual(s, "leaseholder", s.awaitLeaseholder(partitionedKey).Host, leaseholder)
			})
		}
	}
}
