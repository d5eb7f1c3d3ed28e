package coordinator

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// reservationGrowthFactor multiplies the reserved rows each time that a page has moved beyond its reservation.
const reservationGrowthFactor = 4

// reserveSpan takes shared in-memory locks on span. As with the reservation of a key, the commit still validates it.
func (t *transaction) reserveSpan(r *reader, span kv.Span, done func()) {
	r.restart = func() { t.reserveSpan(r, span, done) }
	t.addRetainedBytes(len(span.Start) + len(span.End) + limits.ItemOverheadBytes)
	t.reservedSpans = t.reservedSpans.AddSpans([]kv.Span{span})
	shares := chunkShares(r.partitionSpans([]kv.Span{span}, true))
	pendingCount := len(shares)
	for _, share := range shares {
		t.lockedGroups = append(t.lockedGroups, share.group)
		request := &wire.ReadClock{Reader: r.transaction, Spans: share.spans, Generation: t.context.Directory.Groups[share.group].Generation, Reserve: true}
		startCall(r, share.group, request, func(result *wire.ClockResult) {
			if len(result.QueueKey) > 0 {
				r.fail(newQueueFullError(result.QueueKey))
			} else if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}
