// Package eventlooptest runs the state machines of an event loop without a node, for their direct tests.
package eventlooptest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// Loop is a Context on node 1 of three, with three data groups, that records what is sent.
type Loop struct {
	*eventloop.Context
	sent []Sent
}

// Sent is a copy of a message, and its destination.
type Sent struct {
	wire.Envelope
	To kv.NodeID
}

// New returns a Loop whose time advances only with Context.Now.
func New(t testing.TB) *Loop {
	d, err := directory.Build(directory.Layout{ClusterID: 1, Nodes: []directory.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}}, RangeCount: 3})
	if err != nil {
		t.Fatal(err)
	}
	l := &Loop{Context: &eventloop.Context{}}
	readMonotonic := func() time.Duration { return l.Now }
	l.Context = &eventloop.Context{
		PieceBytes: eventloop.DefaultPieceBytes,
		Pacing:     &pacing.Thread{},
		NodeID:     1, Now: time.Second, Directory: d, Clock: hlc.NewClock(1, readMonotonic),
		ReadMonotonic: readMonotonic,
		Liveness:      liveness.NewTracker(liveness.Config{NodeID: 1, ReadMonotonic: readMonotonic}),
		Random:        rand.New(rand.NewPCG(1, 1)), Metrics: metrics.New(), Logger: slog.New(slog.DiscardHandler),
		Send: func(to kv.NodeID, envelope wire.Envelope) {
			envelope.Body = wire.Retain(envelope.Body)
			l.sent = append(l.sent, Sent{envelope, to})
		},
	}
	for _, node := range d.Nodes {
		l.Liveness.CountReplica(node.ID, 1)
	}
	return l
}

// TakeSent returns the messages since its previous call, and requires their count.
func (l *Loop) TakeSent(t testing.TB, expectedCount int) []Sent {
	t.Helper()
	sent := l.sent
	if l.sent = nil; len(sent) != expectedCount {
		t.Fatalf("sent=%+v, expected message_count=%d", sent, expectedCount)
	}
	return sent
}

// MakeResponse returns the envelope in which response to the message arrives.
func (s *Sent) MakeResponse(response wire.Message) *wire.Envelope {
	return &wire.Envelope{From: s.To, Group: s.Group, CallID: s.CallID, Body: response}
}
