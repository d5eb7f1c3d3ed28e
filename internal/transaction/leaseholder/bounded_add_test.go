package leaseholder_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestDeclineCarriesTheBalanceBelowALaterPendingCredit(t *testing.T) {
	// The first debit fails for every outcome of the earlier add, and the second only if that commits.
	for _, delta := range []int64{-101, -50} {
		g := startGroup(t)
		g.commitWrites(makePut("alice", "100"))
		earlier := g.makePrepare(makeAdd("alice", -60))
		commitTimestamp := g.replicatePrepare(earlier)
		debit := g.sendRequest(g.makePrepare(makeAdd("alice", delta)))
		creditTimestamp := g.replicatePrepare(g.makePrepare(makeAdd("alice", 500)))
		g.requirePending(debit)

		g.sendResolve(earlier, command.MakeCommit(commitTimestamp))
		g.applyEntries()
		declineTimestamp := g.requireStatus(debit, wire.PrepareConditionFailed)
		requireAscending(t, commitTimestamp, declineTimestamp)
		requireAscending(t, declineTimestamp, creditTimestamp)
	}
}
