package router

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
)

func TestNextTickResendsTheCallsOfAGroupWithANewLeaseholder(t *testing.T) {
	const group kv.GroupID = 1
	loop := eventlooptest.New(t)
	r := New(loop.Context)
	startPrepare(r, group, 1, nil)
	r.SendDueCalls()
	successor := loop.TakeSent(t, 1)[0].To%3 + 1
	// This tick finds the first leaseholder healthy, and postpones the next check.
	loop.Now += pacing.WatchDelay
	r.Tick()
	r.HandleResponse(&wire.Envelope{From: successor, Group: group, CallID: r.getProbeID(), Body: &wire.Redirect{Leader: successor}})
	loop.Now += time.Millisecond
	r.Tick()
	r.SendDueCalls()
	if to := loop.TakeSent(t, 1)[0].To; to != successor {
		t.Fatalf("node_id=%d got the call, expected %d", to, successor)
	}
}
