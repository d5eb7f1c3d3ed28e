package client

import (
	"fmt"
	"time"
)

// overloadMemory is how long after a rejection the cluster counts as overloaded.
const overloadMemory = time.Second

var errCongested = fmt.Errorf("%w: recent commits were too slow for the context's deadline", ErrOverloaded)

// isCongested reports whether to reject an attempt, because commits could become
// ambiguous. Nodes do the same, but cannot see the time that requests and responses
// wait in this process and in sockets.
func (db *DB) isCongested(deadline time.Time) bool {
	now := time.Since(monotonicOrigin)
	// The client is stricter than the nodes, because its rejections cost them nothing.
	timeout := (deadline.Sub(monotonicOrigin) - now) / 5 * 4
	isCongested := db.congestion.IsCongested(now, timeout, db.activeCallCount.Load())
	if isCongested {
		db.recordOverload()
	}
	return isCongested
}

func (db *DB) recordOverload() {
	db.overloadedUntil.Store(int64(time.Since(monotonicOrigin) + overloadMemory))
}

// limitWriteDeadline returns the deadline of a batch's ID. Under overload it precedes the
// request's deadline, because the abort of a late batch waits in full queues too.
func (db *DB) limitWriteDeadline(deadline time.Time) time.Time {
	if until := db.overloadedUntil.Load(); until == 0 || int64(time.Since(monotonicOrigin)) >= until {
		return deadline
	}
	return deadline.Add(-min(time.Until(deadline)/3, maxOutcomeReserve))
}
