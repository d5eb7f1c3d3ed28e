// Package coordinator runs clients' requests: transactions with parallel
// commits, consistent reads across groups, and outcome queries. The commit path
// is in commit.go. A Coordinator belongs to one event loop.
package coordinator
