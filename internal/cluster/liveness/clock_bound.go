package liveness

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A peer's cluster time may lose 1/clockDriftDivisor of this node's monotonic time: 1% of slew, and the 5% that leases tolerate.
const clockDriftDivisor = 16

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
	return max(t.getNodeClockBound(kv.NodeID(t.config.Clock.GetIssuer(stamp))), makeClockBound(stamp, receivedAt))
}

func (t *Tracker) getNodeClockBound(node kv.NodeID) ClockBound {
	if node == t.config.NodeID {
		return makeClockBound(t.config.Clock.Peek(), t.config.ReadMonotonic())
	}
	// The issuer of a stamp with another node ID offset is no member.
	if p := t.peers[node&hlc.MaxNodeID].Load(); p != nil {
		return ClockBound(p.clockBound.Load())
	}
	return 0
}

// GetLeaseTimeAbove returns a monotonic time from which the clock of any leaseholder among replicas exceeds timestamp.
// A lease needs recent frames from a majority, so that is one promise after a majority of the clocks has passed timestamp.
// The time is decades ahead if no majority has ever sent a frame to this node. Any goroutine may call it.
func (t *Tracker) GetLeaseTimeAbove(replicas []kv.ReplicaID, timestamp hlc.Timestamp) time.Duration {
	times := make([]time.Duration, len(replicas))
	for index, replica := range replicas {
		times[index] = t.getNodeClockBound(replica.Node()).GetTimeAbove(timestamp)
	}
	slices.Sort(times)
	// A bound says nothing about the time before its frame, which may have followed a step.
	return max(times[len(times)/2], t.config.ReadMonotonic()) + promiseDuration
}
