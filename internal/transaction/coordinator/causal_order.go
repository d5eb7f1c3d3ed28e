package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// A client passes its latest commit timestamp as after_timestamp. The transaction starts once the coordinator's clock has
// passed that, and each frame carries the clock, so all its stamps are higher, whatever any clock does. The clock
// never observes the client's value, because a wrong one would advance cluster time and expire history.

// afterTimestampPollInterval limits the wait that remains after a peer's frame has advanced the clock.
const afterTimestampPollInterval = time.Millisecond

// checkAfterTimestamp reports whether the running step may start. Otherwise it starts that step later, or aborts.
func (t *transaction) checkAfterTimestamp() bool {
	if t.afterTimestamp == 0 {
		return true
	}
	switch now := t.context.Clock.Now(); {
	case t.afterTimestamp < now:
		t.afterTimestamp = 0
		return true
	case t.afterTimestamp > now.Add(maxClockLag):
		// The timestamp may be valid: the clock of a node that is cut off can lag without bound.
		t.abort(parakvv1.NewError(reasonUnavailable, "after_timestamp=%d is in the future for node %d, whose cluster time is %d", t.afterTimestamp, t.context.NodeID, now))
	default:
		c, id := t.Coordinator, t.meta.ID
		c.runAt(c.context.ReadMonotonic()+min(t.afterTimestamp.Sub(now)+time.Microsecond, afterTimestampPollInterval), func() {
			if t := c.findOpenTransaction(id); t != nil {
				t.isStepRunning = false
				t.runSteps()
			}
		})
	}
	return false
}
