package leaseholder_test

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestCallerThatALapsedLeaseRedirectedStillGetsItsResult(t *testing.T) {
	g := startGroup(t)
	transaction := g.makePrepare(makePut("key", "value")).Transaction
	call := g.sendRequest(&wire.Inspect{ID: transaction.ID, RecordKey: transaction.RecordKey})
	g.leaseholder.Flush()
	g.hasLease = false
	g.advanceTime(time.Second)
	g.advanceTime(time.Second)
	requireResponse[*wire.Redirect](g, call)
	delete(g.responses, call)
	g.applyEntries()
	requireEqual(t, "status", requireResponse[*wire.Outcome](g, call).Status, wire.StatusAborted)
}
