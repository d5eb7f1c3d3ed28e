package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// HasOverdueReply reports whether a watched node has lately sent neither data nor the reply to a heartbeat.
// That precedes the suspicion of a failed node, and does not hold for one that works on a long request. Any goroutine may call it.
func (t *Tracker) HasOverdueReply(node kv.NodeID, now time.Duration) bool {
	const overdueReplyAge = heartbeatInterval * 3 / 2
	p := t.getOrCreatePeer(node)
	return p.isQuiet.Load() && now-time.Duration(p.echoedSentAt.Load()) > overdueReplyAge+t.GetRoundTime()
}
