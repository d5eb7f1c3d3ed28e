package client

import (
	"sync/atomic"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// latestCommit is the highest commit timestamp that a DB has received. Its later transactions commit above it.
type latestCommit struct{ timestamp atomic.Uint64 }

func (c *latestCommit) observeTimestamp(timestamp Timestamp) {
	for {
		latest := c.timestamp.Load()
		if uint64(timestamp) <= latest || c.timestamp.CompareAndSwap(latest, uint64(timestamp)) {
			return
		}
	}
}

// fillOptions overwrites options with those of an attempt that has priority.
func (db *DB) fillOptions(options *parakvv1.TransactionOptions, priority uint64) {
	*options = parakvv1.TransactionOptions{Priority: priority, AfterTimestamp: db.latestCommit.timestamp.Load()}
	if db.config.CommitProtocol == CommitProtocolTwoRound {
		options.CommitProtocol = parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND
	}
}

func (db *DB) buildOptions(priority uint64) *parakvv1.TransactionOptions {
	options := &parakvv1.TransactionOptions{}
	db.fillOptions(options, priority)
	return options
}
