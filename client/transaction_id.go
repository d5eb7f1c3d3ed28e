package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// maxClockPingDelay is how late the response to the ping of refreshClock may be. The node may have failed.
const maxClockPingDelay = 25 * time.Millisecond

var monotonicOrigin = time.Now()

// clusterClock is a lower bound of one node's cluster time. A deadline derived
// from it passes in the cluster no later than in the caller. One goroutine calls
// observe.
type clusterClock struct {
	offsetMicroseconds atomic.Int64
	// observedMicroseconds is readSlowedMicroseconds at the latest frame.
	observedMicroseconds atomic.Int64
	// nextFrame is nil unless a call waits in refreshClock. The next observe closes it.
	nextFrame atomic.Pointer[chan struct{}]
}

func readSlowedMicroseconds() int64 {
	return parakvv1.GetMinClusterDuration(time.Since(monotonicOrigin)).Microseconds()
}

// observe keeps the highest bound, because a frame may have been delayed.
func (c *clusterClock) observe(clusterTime uint64) {
	now := readSlowedMicroseconds()
	offset := int64(clusterTime>>parakvv1.TimestampNodeBits) - now
	if offset > c.offsetMicroseconds.Load() {
		c.offsetMicroseconds.Store(offset)
	}
	c.observedMicroseconds.Store(now)
	if c.nextFrame.Load() != nil {
		close(*c.nextFrame.Swap(nil))
	}
}

// refreshClock pings if the latest frame is older than the time until deadline. The bound falls behind by 10% of that
// age, which a commit loses from its timeout. An old bound is still safe, so it waits only for a round trip below that loss.
func (c *connection) refreshClock(ctx context.Context, deadline time.Time) {
	age, remaining := time.Duration(readSlowedMicroseconds()-c.clock.observedMicroseconds.Load())*time.Microsecond, time.Until(deadline)
	roundTrip := c.roundTripMeter.getEstimate()
	if age <= remaining || age/10 <= roundTrip || remaining < parakvv1.MinCommitTimeout+roundTrip {
		return
	}
	created := make(chan struct{})
	c.clock.nextFrame.CompareAndSwap(nil, &created)
	nextFrame := c.clock.nextFrame.Load()
	if nextFrame == nil {
		return // A frame has just arrived.
	}
	c.requestPing()
	select {
	case <-*nextFrame:
	case <-time.After(min(age/10, remaining/4, roundTrip+maxClockPingDelay)):
	case <-ctx.Done():
	}
}

func (c *clusterClock) readMicroseconds() uint64 {
	return uint64(readSlowedMicroseconds() + c.offsetMicroseconds.Load())
}

// nonceHint holds the latest frame's nonce_modulus in its high half and nonce_remainder in its low half.
type nonceHint struct{ packed atomic.Uint64 }

func (h *nonceHint) observeFrame(frame *parakvv1.ResponseFrame) {
	if packed := uint64(frame.NonceModulus)<<32 | uint64(frame.NonceRemainder); packed != h.packed.Load() {
		h.packed.Store(packed)
	}
}

func (h *nonceHint) generateNonce() uint64 {
	nonce, packed := rand.Uint64(), h.packed.Load()
	if modulus := packed >> 32; modulus > 0 {
		return nonce - nonce%modulus + uint64(uint32(packed))
	}
	return nonce
}

// convertToClusterTime returns microseconds. A response that the node sends by then arrives by
// deadline, because the clock lags by the delay of the node's frames.
func (c *connection) convertToClusterTime(deadline time.Time) uint64 {
	return c.clock.readMicroseconds() + uint64(max(parakvv1.GetMinClusterDuration(time.Until(deadline)).Microseconds(), 1))
}

// createTransactionID returns an ID that only this connection's node can commit,
// and only until deadline.
func (c *connection) createTransactionID(recordKey []byte, deadline time.Time) TransactionID {
	return parakvv1.TransactionID{
		ClusterID:            c.identity.ClusterId,
		NodeID:               c.identity.NodeId,
		Incarnation:          c.identity.Incarnation,
		DeadlineMicroseconds: c.convertToClusterTime(deadline),
		Nonce:                c.nonceHint.generateNonce(),
		RecordKey:            recordKey[:min(len(recordKey), parakvv1.MaxKeyBytes)],
	}.Encode()
}
