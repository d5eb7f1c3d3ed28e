package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// closeTimeout is how long Close lets the commits in progress run.
	closeTimeout      = 2 * time.Second
	closePollInterval = time.Millisecond
)

// DB is a client of one cluster. One DB is enough for a whole process.
type DB struct {
	config         Config
	pool           *pool
	ambiguous      ambiguousSet
	overloadBudget overloadBudget
	outage         outageTracker
	latestCommit   latestCommit
	// latestCutoff is the highest SpanProgress.Before so far.
	latestCutoff latestCommit
	// activeCallCount counts the calls in runAttempts and settleAmbiguous.
	// errTooManyCalls is built once, because it is returned when the process has no CPU to spare.
	activeCallCount atomic.Int64
	errTooManyCalls error
	// activeCommitCount counts the calls between beginCommit and endCommit.
	activeCommitCount atomic.Int64
	isClosed          atomic.Bool
}

// Connect returns once one of config.Endpoints has responded. It keeps trying
// until ctx ends, unless most of them reject the client; ctx does not affect the
// returned DB.
func Connect(ctx context.Context, config Config) (*DB, error) {
	config.applyDefaults()
	config.Endpoints = slices.Clone(config.Endpoints)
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

// GetClusterID returns the ID of the only cluster that db uses.
func (db *DB) GetClusterID() uint64 {
	db.pool.mutex.Lock()
	defer db.pool.mutex.Unlock()
	return db.pool.cluster.ClusterId
}

// Close waits for the outcomes of the commits that were sent, and aborts those that are undecided after 2 s. It
// closes every connection, which rolls back open transactions. Other calls in progress fail with ErrClosed. If contact is
// lost, a commit that has no outcome is ambiguous, and returns at its transaction's deadline.
func (db *DB) Close() error {
	db.isClosed.Store(true)
	defer db.pool.close()
	for errors.Is(db.waitForCommits(), context.DeadlineExceeded) {
		// Each commit then asks for its outcome, and gives up without contact.
		db.pool.interruptCommits(errors.New("Close interrupted the call"))
	}
	return nil
}

// waitForCommits fails after closeTimeout, or once a concurrent Close has finished.
func (db *DB) waitForCommits() (err error) {
	ctx, cancel := context.WithTimeout(db.pool.ctx, closeTimeout)
	defer cancel()
	for err == nil && db.activeCommitCount.Load() > 0 {
		err = sleepFor(ctx, closePollInterval)
	}
	return err
}

// beginCommit makes Close wait for the call of endCommit, unless it fails.
func (db *DB) beginCommit() error {
	if db.activeCommitCount.Add(1); db.isClosed.Load() {
		db.endCommit()
		return ErrClosed
	}
	return nil
}

func (db *DB) endCommit() { db.activeCommitCount.Add(-1) }
