package client

import (
	"context"
	"fmt"
	"time"
)

var errCongested = fmt.Errorf("%w: recent commits were too slow for the context's deadline", ErrOverloaded)

// checkCongestion rejects a new transaction that could become ambiguous. Nodes do
// the same, but cannot see the time that requests and responses wait in this process
// and in sockets.
func (db *DB) checkCongestion(ctx context.Context) error {
	deadline, found := ctx.Deadline()
	now := time.Since(monotonicOrigin)
	if found && db.congestion.IsCongested(now, deadline.Sub(monotonicOrigin)-now, db.activeCallCount.Load()) && ctx.Err() == nil {
		return errCongested
	}
	return nil
}
