package node

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/changefeed"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// changeReadTimeout ends the read of a leaseholder that seems healthy. It is long, because the read may wait in a queue, and its
// failure discards the buffer of its feed. The router ends the read of an unavailable group earlier.
const changeReadTimeout = 20 * time.Second

// CheckChangeFeedStart is changefeed.CheckStart with the node's directory and clock.
func (n *Node) CheckChangeFeedStart(after hlc.Timestamp) *parakvv1.Error {
	if !n.IsReady() {
		return n.newNotReadyError()
	}
	d := n.GetDirectory()
	if !d.HasIssuerOf(after) && d.HasIssuerWithOffset(after, n.getNodeIDOffset(d)) {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"after_timestamp=%d follows an abandonment that directory_version=%d has yet to record; see 'parakv status'", after, d.Version)
	}
	return changefeed.CheckStart(d, after, n.clock.Peek(), n.liveness.GetClockStep())
}

// SendChangeRead calls done on a loop, with the response for changefeed.Merger.HandleResult. Any goroutine may call it.
func (n *Node) SendChangeRead(read *changefeed.Read, done func(wire.Message)) {
	s := n.getShard(read.Group)
	s.post(func() {
		if int(read.Group) >= len(s.context.Directory.Groups) {
			done(&router.Moved{}) // The loop has yet to observe the caller's directory.
			return
		}
		s.router.Call(read.Group, &read.Request, s.context.Now+changeReadTimeout, done)
	})
}
