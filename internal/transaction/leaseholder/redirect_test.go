package leaseholder_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestEndOfTermRedirectsAnUnappliedDecide(t *testing.T) {
	g := startGroup(t)
	prepare := g.makePrepare(makePut("key", "value"))
	prepare.Staging = &command.Record{}
	g.replicatePrepare(prepare)
	call := g.sendRequest(&wire.Decide{Decide: command.Decide{ID: prepare.Transaction.ID, RecordKey: prepare.Transaction.RecordKey, Decision: command.MakeAbort()}})
	g.leaseholder.Flush()
	g.startTerm()
	requireResponse[*wire.Redirect](g, call)
}

func TestEndOfTermRedirectsAPrepareThatWaitsForItsEntry(t *testing.T) {
	g := startGroup(t)
	call := g.sendRequest(g.makePrepare(makePut("key", "value")))
	g.requirePending(call)
	g.startTerm()
	requireResponse[*wire.Redirect](g, call)
}
