// Package leaseholder evaluates the requests to one group during one term of
// leadership: it takes locks, serves reads, proposes commands, and detects
// transactions that their coordinator has abandoned. Every check happens here,
// against applied and proposed state, so applying a write never rejects it.
//
// A Leaseholder belongs to one event loop.
//
// prepare.go evaluates the Prepares of a batch in order, outcome.go adds the commands that
// end transactions, and proposal.go turns both into entries and responds once they apply.
//
//   - L1. All checks happen at evaluation, under a lease. Applying a command never rejects it.
//   - L2. Lock timestamps ascend in log order, above every read and resolution before them.
//   - L3. A borrowed request is valid only during Handle. Whatever waits or is locked is a copy.
package leaseholder
