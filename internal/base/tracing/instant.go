package tracing

import "time"

// Instant is a reading of one node's monotonic clock, in microseconds modulo 2^32. Two
// instants are comparable within 35 minutes, which exceeds the longest transaction. Zero means unknown.
type Instant uint32

// MakeInstant converts a reading of the monotonic clock. The result is never zero.
func MakeInstant(monotonic time.Duration) Instant { return max(Instant(monotonic.Microseconds()), 1) }

// GetTimeSince returns the time from earlier to i, or zero if i is not later.
func (i Instant) GetTimeSince(earlier Instant) time.Duration {
	return time.Duration(max(int32(i-earlier), 0)) * time.Microsecond
}

func (i Instant) isAfter(other Instant) bool { return int32(i-other) > 0 }

func (i Instant) limitTo(latest Instant) Instant {
	if i.isAfter(latest) {
		return latest
	}
	return i
}

// advanceCursor moves cursor to end, unless that is earlier, and returns the microseconds that it moved.
func advanceCursor(cursor *Instant, end Instant) uint32 {
	microseconds := max(int32(end-*cursor), 0)
	*cursor += Instant(microseconds)
	return uint32(microseconds)
}

// Delivery has the instants of one frame between two event loops. The zero value means unknown.
type Delivery struct {
	// BatchAt is the start of the batch of events that sent the frame at SentAt. Both are on the sender's clock.
	BatchAt, SentAt Instant
	// ArrivedAt is when the frame could first have been read, and HandledAt the start of
	// the batch of events that handles it. Both are on the receiver's clock.
	ArrivedAt, HandledAt Instant
}

// MakeLocalDelivery describes a message within a node, which arrives when it is sent.
func MakeLocalDelivery(batchAt, sentAt time.Duration) Delivery {
	return Delivery{BatchAt: MakeInstant(batchAt), SentAt: MakeInstant(sentAt), ArrivedAt: MakeInstant(sentAt)}
}
