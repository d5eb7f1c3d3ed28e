package hlc

import (
	"math"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const nodeBits = parakvv1.TimestampNodeBits

// MaxNodeID is the highest node ID that fits in a Timestamp.
const MaxNodeID = 1<<nodeBits - 1

// Timestamp is Unix microseconds in the high bits and the ID of the issuing
// node in the low bits, so no two nodes issue the same value.
type Timestamp uint64

// MaxTimestamp is above every timestamp that a clock issues.
const MaxTimestamp = Timestamp(math.MaxUint64)

// MakeTimestamp combines Unix microseconds and a node ID.
func MakeTimestamp(microseconds uint64, nodeID uint32) Timestamp {
	return Timestamp(microseconds<<nodeBits | uint64(nodeID))
}

// Microseconds returns the Unix time of t.
func (t Timestamp) Microseconds() uint64 { return uint64(t >> nodeBits) }

// NodeID returns the low bits of t, which include the node ID offset if a clock issued t.
func (t Timestamp) NodeID() uint32 { return uint32(t & MaxNodeID) }

// GetIssuer returns the node that issued t in a cluster with nodeIDOffset.
func (t Timestamp) GetIssuer(nodeIDOffset uint32) uint32 {
	return (t.NodeID() - nodeIDOffset) & MaxNodeID
}

// Add returns t moved by duration, which may be negative.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Microseconds())<<nodeBits
}

// Sub returns the time from other to t.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	return time.Duration(int64(t.Microseconds())-int64(other.Microseconds())) * time.Microsecond
}

// Clock issues timestamps. It does not read the wall clock: its physical part
// is the monotonic clock plus an offset that Observe raises.
type Clock struct {
	nodeID             uint32
	nodeIDOffset       atomic.Uint32
	readMonotonic      func() time.Duration
	offsetMicroseconds atomic.Int64
	lastMicroseconds   atomic.Int64
}

// NewClock returns a clock that starts near zero until it observes a timestamp.
func NewClock(nodeID uint32, readMonotonic func() time.Duration) *Clock {
	return &Clock{nodeID: nodeID, readMonotonic: readMonotonic}
}

// SetNodeIDOffset sets what later timestamps add to the node ID. All clocks of a cluster get the same value.
func (c *Clock) SetNodeIDOffset(offset uint32) { c.nodeIDOffset.Store(offset) }

// GetIssuer returns the node of this clock's cluster that issued timestamp.
func (c *Clock) GetIssuer(timestamp Timestamp) uint32 {
	return timestamp.GetIssuer(c.nodeIDOffset.Load())
}

// Now returns a unique timestamp above all that the clock issued or observed.
func (c *Clock) Now() Timestamp {
	physical := c.readMonotonic().Microseconds() + c.offsetMicroseconds.Load()
	for {
		last := c.lastMicroseconds.Load()
		next := max(physical, last+1)
		if c.lastMicroseconds.CompareAndSwap(last, next) {
			return MakeTimestamp(uint64(next), (c.nodeID+c.nodeIDOffset.Load())&MaxNodeID)
		}
	}
}

// Peek returns a timestamp that is not unique but is at or above all that the
// clock issued or observed. Unlike Now, it does not advance the clock.
func (c *Clock) Peek() Timestamp {
	physical := c.readMonotonic().Microseconds() + c.offsetMicroseconds.Load()
	return MakeTimestamp(uint64(max(physical, c.lastMicroseconds.Load())), MaxNodeID)
}

// maxObservedTimestamp is in the year 2112, half a year before a timestamp overflows.
const maxObservedTimestamp = MaxTimestamp - 1<<56

// Observe makes every later Now exceed timestamp. It ignores a timestamp that no
// clock can have issued, after which Now would wrap around.
func (c *Clock) Observe(timestamp Timestamp) {
	if timestamp > maxObservedTimestamp {
		return
	}
	microseconds := int64(timestamp.Microseconds())
	if storeMaximum(&c.lastMicroseconds, microseconds) {
		storeMaximum(&c.offsetMicroseconds, microseconds-c.readMonotonic().Microseconds())
	}
}

// LowerOffset makes a clock that is ahead of wall time converge to it.
// Timestamps still increase.
func (c *Clock) LowerOffset(duration time.Duration) {
	c.offsetMicroseconds.Add(-duration.Microseconds())
}

func storeMaximum(target *atomic.Int64, value int64) bool {
	for {
		current := target.Load()
		if value <= current {
			return false
		}
		if target.CompareAndSwap(current, value) {
			return true
		}
	}
}
