package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// A peer's cluster time may lose 1/clockDriftDivisor of this node's monotonic time: 1% of slew, and the 5% that leases tolerate.
	clockDriftDivisor = 16
	// maxFrameCredit limits how far a frame raises a ClockBound above its stamp and the time since. The frame may
	// show a step that followed the end of its sender's lease, and that the successor has not seen.
	maxFrameCredit = 10 * time.Millisecond
)

// ClockBound is a lower bound of a node's cluster time, which holds while its monotonic clock runs.
// The value is the Unix time of the bound at a local monotonic time of zero, so bounds are comparable.
type ClockBound time.Duration

func getUnixTime(timestamp hlc.Timestamp) time.Duration { return timestamp.Sub(0) }

// makeClockBound takes a reading from before receivedAt. Each slew is applied at once, so one may directly follow it.
func makeClockBound(reading hlc.Timestamp, receivedAt time.Duration) ClockBound {
	return ClockBound(getUnixTime(reading) - slewPerHeartbeat - (receivedAt - receivedAt/clockDriftDivisor))
}

// GetTimeAbove returns the monotonic time from which the clock exceeds timestamp.
func (b ClockBound) GetTimeAbove(timestamp hlc.Timestamp) time.Duration {
	distance := getUnixTime(timestamp) + time.Microsecond - time.Duration(b)
	return distance + distance/(clockDriftDivisor-1)
}

// GetClockBound bounds the clock that has issued stamp before receivedAt, by stamp and by the latest frame of its node.
// Any goroutine may call it.
func (t *Tracker) GetClockBound(stamp hlc.Timestamp, receivedAt time.Duration) ClockBound {
	node := kv.NodeID(stamp.NodeID())
	latest := ClockBound(t.getOrCreatePeer(node).clockBound.Load())
	if node == t.config.NodeID {
		latest = makeClockBound(t.config.Clock.Peek(), t.config.ReadMonotonic())
	}
	now := t.config.ReadMonotonic()
	return min(max(latest, makeClockBound(stamp, receivedAt)), makeClockBound(stamp.Add(now-receivedAt+maxFrameCredit), now))
}
