// Package client is the Go client of parakv. It owns node discovery, failover,
// retries and the resolution of ambiguous commits.
//
// [DB.CommitBatch] commits a list of operations in one request.
// [DB.RunTransaction] runs logic that reads before it writes.
// [DB.OpenSnapshot] reads any amount of data at one timestamp.
//
// A commit that returns an error did not commit, unless the error is an
// [*AmbiguousCommitError]. No call keeps a reference to its arguments, and the
// caller owns every returned slice.
//
// A [DB] and a [Snapshot] are safe for concurrent use. A [Transaction] belongs to
// one goroutine at a time.
package client
