package coordinator

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Error.priority is the only state that passes from an attempt to its retry, which any node may coordinate.
// It is the timestamp of the first attempt, with the number of aborts at the blocking limit in place of the node ID.

// getRetryPriority returns the Error.priority of a transaction that has failed.
func (t *transaction) getRetryPriority() hlc.Timestamp {
	startedAt := t.meta.Priority
	if t.hasUnreachableGroup {
		// The retry will probably fail at the same group. With their first priority, a few
		// dozen such retries would always be ahead of other writers in the queue of a healthy key.
		startedAt = t.context.Clock.Peek()
	}
	return hlc.MakeTimestamp(startedAt.Microseconds(), min(t.blocking.abortCount, hlc.MaxNodeID))
}

// markGroupUnreachable precedes the failure of a read at a group that this node cannot reach.
func (c *Coordinator) markGroupUnreachable(id kv.TransactionID) {
	if t := c.findOpenTransaction(id); t != nil {
		t.hasUnreachableGroup = true
	}
}

// decodeAbortCount returns the number of earlier attempts that were aborted at the blocking limit.
func decodeAbortCount(priority uint64) uint32 { return hlc.Timestamp(priority).NodeID() }
