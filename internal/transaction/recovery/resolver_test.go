package recovery

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

type testHolder struct {
	groups      []kv.GroupID
	finishCount int
}

func (h *testHolder) ListLockGroups() []kv.GroupID { return h.groups }
func (h *testHolder) FinishResolution()            { h.finishCount++ }

func startCommitted(s *Resolver, nonce uint64, groups ...kv.GroupID) *testHolder {
	holder := &testHolder{groups: groups}
	s.Start(&Resolution{ID: kv.TransactionID{Nonce: nonce}, Outcome: wire.Outcome{Status: wire.StatusCommitted, Timestamp: 5}, Locks: holder})
	return holder
}

func TestRecordIsDeletedOnlyAfterEveryGroupConfirmed(t *testing.T) {
	loop := eventlooptest.New(t)
	s := NewResolver(loop.Context, router.New(loop.Context))
	confirmed, unconfirmed := startCommitted(s, 1, 1, 1), startCommitted(s, 2, 2, 1)
	s.SendDueBatches()
	shared := loop.TakeSent(t, 2)[0]
	if commands := shared.Body.(*wire.Resolve).Commands; len(commands) != 2 {
		t.Fatalf("commands=%+v, expected one of each transaction", commands)
	}
	s.router.HandleResponse(shared.MakeResponse(&wire.Done{}))
	loop.Now += callTimeout
	s.router.Tick()
	if cleanup := loop.TakeSent(t, 1)[0].Body.(*wire.Cleanup); cleanup.ID.Nonce != 1 || confirmed.finishCount != 1 || unconfirmed.finishCount != 1 {
		t.Fatalf("cleanup=%+v finish_counts=%d,%d, expected nonce=1 and one finish each", cleanup, confirmed.finishCount, unconfirmed.finishCount)
	}
}

func TestConfirmationFromBeforeAHandoverDoesNotCount(t *testing.T) {
	loop := eventlooptest.New(t)
	s := NewResolver(loop.Context, router.New(loop.Context))
	holder := startCommitted(s, 1, 1, 2)
	s.SendDueBatches()
	first := loop.TakeSent(t, 2)
	holder.groups = []kv.GroupID{2}
	s.router.HandleResponse(first[0].MakeResponse(&wire.Moved{}))
	s.SendDueBatches()
	second := loop.TakeSent(t, 1)
	if s.router.HandleResponse(first[1].MakeResponse(&wire.Done{})); holder.finishCount != 0 {
		t.Fatal("the response to the first attempt finished the resolution")
	}
	s.router.HandleResponse(second[0].MakeResponse(&wire.Done{}))
	if kind := loop.TakeSent(t, 1)[0].Body.GetKind(); kind != wire.KindCleanup || holder.finishCount != 1 {
		t.Fatalf("kind=%d finish_count=%d, expected a cleanup and 1", kind, holder.finishCount)
	}
}
