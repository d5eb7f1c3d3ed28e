package client

import "context"

// DB is a client of one cluster. One DB is enough for a whole process.
type DB struct {
	config         Config
	pool           *pool
	ambiguous      ambiguousSet
	overloadBudget overloadBudget
}

// Connect returns once one of config.Endpoints has answered. It keeps trying
// until ctx ends; ctx does not affect the returned DB.
func Connect(ctx context.Context, config Config) (*DB, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := ensureDeadline(ctx, config.RequestTimeout)
	defer cancel()
	db := &DB{config: config}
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
