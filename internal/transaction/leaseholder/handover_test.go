package leaseholder_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func TestFrozenKeysWaitForTheEndOfTheirHandover(t *testing.T) {
	const handoverID = 2
	for _, isAccepted := range []bool{false, true} {
		g := startGroup(t)
		g.commitWrites(makePut("bob", "1"))
		g.leaseholder.ProposeHandover(&command.Freeze{ID: handoverID, Target: 2, Spans: kv.MakeSpanSet([]kv.Span{makeSpan("b", "c")})})
		write, read := g.sendRequest(g.makePrepare(makeAdd("bob", 1))), g.sendRequest(makeSnapshotRead("bob", g.loop.Clock.Now()))
		g.commitWrites(makePut("alice", "1"))
		g.requirePending(write)
		g.requirePending(read)
		g.leaseholder.ProposeHandover(&command.Unfreeze{ID: handoverID, IsAccepted: isAccepted})
		g.applyEntries()
		if isAccepted {
			requireEqual(t, "generation", requireResponse[*wire.Moved](g, write).Generation, handoverID)
			requireResponse[*wire.Moved](g, read)
		} else {
			g.requireStatus(write, wire.PrepareReplicated)
			g.requireReadValue(read, "1")
		}
	}
}
