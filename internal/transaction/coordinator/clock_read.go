package coordinator

import (
	"cmp"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// clockRead is the state of one readClocks.
type clockRead struct {
	*reader
	timestamp    hlc.Timestamp
	pendingCount int
	done         func(hlc.Timestamp)
}

// OpenSnapshotWithoutWounds responds as to an OpenSnapshot of span, but aborts no commit that it waits for.
// By then the leaseholders know of every commit in span that was acknowledged before the call.
func (c *Coordinator) OpenSnapshotWithoutWounds(span kv.Span, deadline time.Duration, respond Respond) {
	r := c.newStandaloneReader(deadline, respond)
	r.clockBound = wire.BoundWithoutWounds
	r.openSnapshot([]kv.Span{span}, respond)
}

func (r *reader) openSnapshot(spans []kv.Span, respond Respond) {
	r.readClocks(spans, func(timestamp hlc.Timestamp) {
		respond(&parakvv1.Response{Body: &parakvv1.Response_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotResponse{ReadTimestamp: uint64(timestamp)}}})
	})
}

// readClocks returns a timestamp at which the spans include every transaction
// that was acknowledged before the call, whatever the wall clocks say.
func (r *reader) readClocks(spans []kv.Span, done func(hlc.Timestamp)) {
	r.restart = func() { r.readClocks(spans, done) }
	c := &clockRead{reader: r, timestamp: r.context.Clock.Now(), done: done}
	switch shares := r.partitionSpans(spans, false); {
	case len(shares) == 0:
		done(c.timestamp)
	case len(shares) == r.context.Directory.CountGroupsWithRanges() && r.clockBound == 0:
		c.pendingCount = len(shares)
		for _, share := range shares {
			request := c.newRequest(share)
			request.Spans, request.IsToAllGroups = []kv.Span{{}}, true
			startCall(r, share.group, request, c.handleResult)
		}
	default:
		c.sendShares(shares, r.clockBound)
	}
}

func (c *clockRead) newRequest(share spanShare) *wire.ReadClock {
	return &wire.ReadClock{Reader: c.transaction, Spans: share.spans, Generation: c.context.Directory.Groups[share.group].Generation}
}

// sendShares repeats only the requests whose keys a handover moves, with their bound, as keyRead.rerouteShare does.
func (c *clockRead) sendShares(shares []spanShare, bound hlc.Timestamp) {
	shares, routes := chunkShares(shares), c.context.Directory
	c.pendingCount += len(shares)
	for _, share := range shares {
		request := c.newRequest(share)
		request.Bound = bound
		c.sendRequest(share.group, request, nil, func(response wire.Message) {
			switch response := response.(type) {
			case *wire.ClockResult:
				c.handleResult(response)
			case *router.Moved:
				// The bound holds only for the keys that the group served.
				var servedSpans []kv.Span
				for _, span := range share.spans {
					for group, part := range routes.SplitSpan(span) {
						if group == share.group {
							servedSpans = append(servedSpans, part)
						}
					}
				}
				c.pendingCount--
				c.sendShares(c.partitionSpans(servedSpans, false), cmp.Or(response.ReadBound, bound))
			default:
				c.fail(c.newReadError(share.group, response))
			}
		})
	}
}

func (c *clockRead) handleResult(response *wire.ClockResult) {
	c.timestamp = max(c.timestamp, response.Timestamp)
	if c.pendingCount--; c.pendingCount == 0 {
		c.done(c.timestamp)
	}
}
