package liveness

import (
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A frame raises cluster time only to the sender's reading, so after a step the receiver lags by the frame's delay.
// Only a round trip bounds that delay: the response has every earlier step, and a frame with a later one is younger.

// clockProbeInterval spaces the round trips to a node that gets no heartbeats.
const clockProbeInterval = time.Second

// GetMaxClockLag bounds how far cluster time here is behind that of node, counting the steps
// up to its latest frame. Any goroutine may call it.
func (t *Tracker) GetMaxClockLag(node kv.NodeID) time.Duration {
	if node == t.config.NodeID {
		return 0
	}
	sentAt := time.Duration(t.getOrCreatePeer(node).echoedSentAt.Load())
	if sentAt == 0 {
		return math.MaxInt64
	}
	return t.config.ReadMonotonic() - sentAt
}

// MakeClockProbe returns a message whose echo lowers GetMaxClockLag. Any goroutine may call it.
func (t *Tracker) MakeClockProbe(now time.Duration) *wire.ClockProbe {
	return &wire.ClockProbe{Echo: wire.ClockEcho{RunID: t.run.ID, SentAt: now}}
}

// sendClockProbes saves the first write from each node a round trip.
func (t *Tracker) sendClockProbes(now time.Duration) {
	for index := range t.directory.Nodes {
		node := &t.directory.Nodes[index]
		if node.ID == t.config.NodeID || !node.HasAddress() {
			continue
		}
		if p := t.getOrCreatePeer(node.ID); now >= p.nextClockProbeAt && !p.isMonitored(now) && t.GetMaxClockLag(node.ID) >= clockProbeInterval {
			p.nextClockProbeAt = now + clockProbeInterval
			t.config.Send(node.ID, t.MakeClockProbe(now))
		}
	}
}

// HandleClockEcho follows ObserveFrame for the frame with echo. Any goroutine may call it.
func (t *Tracker) HandleClockEcho(from kv.NodeID, echo wire.ClockEcho) {
	sentAt := &t.getOrCreatePeer(from).echoedSentAt
	for echo.RunID == t.run.ID {
		if previous := sentAt.Load(); int64(echo.SentAt) <= previous || sentAt.CompareAndSwap(previous, int64(echo.SentAt)) {
			return
		}
	}
}
