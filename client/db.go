package client

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
)

// DB is a client of one cluster. One DB is enough for a whole process.
type DB struct {
	config         Config
	pool           *pool
	ambiguous      ambiguousSet
	overloadBudget overloadBudget
	outage         outageTracker
	// activeCallCount counts the calls in runAttempts and settleAmbiguous.
	// errTooManyCalls is built once, because it is returned when the process has no CPU to spare.
	activeCallCount atomic.Int64
	errTooManyCalls error
}

// Connect returns once one of config.Endpoints has responded. It keeps trying
// until ctx ends, unless most of them reject the client; ctx does not affect the
// returned DB.
func Connect(ctx context.Context, config Config) (*DB, error) {
	config.applyDefaults()
	if err := cmp.Or(config.validate(), config.loadCredentials()); err != nil {
		return nil, err
	}
	ctx, cancel := ensureDeadline(ctx, config.RequestTimeout)
	defer cancel()
	db := &DB{config: config, errTooManyCalls: fmt.Errorf("%w: the calls in progress exceed MaxConcurrentCalls=%d", ErrOverloaded, config.MaxConcurrentCalls)}
	db.pool = newPool(&db.config)
	if err := db.pool.waitUntilConnected(ctx); err != nil {
		db.pool.close()
		return nil, err
	}
	return db, nil
}

// Close closes every connection, which rolls back open transactions. Calls in
// progress fail with ErrClosed, or are ambiguous if they sent a commit.
func (db *DB) Close() error {
	db.pool.close()
	return nil
}
