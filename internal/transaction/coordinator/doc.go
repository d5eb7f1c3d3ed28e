// Package coordinator runs the requests of clients. A Coordinator belongs to one event loop.
//
// Package commitstate decides the outcome of a commit, which passes through these files:
//
//  1. transaction.go folds the operations of each step into one write per key.
//  2. prepare.go builds one Prepare per group and the STAGING record, and commit.go sends them.
//  3. decide.go performs the state machine's actions: it responds, marks the record COMMITTED and resolves the locks.
//  4. abort.go ends a transaction that cannot commit, and buffers.go recycles either kind.
//
// The invariants, beside those of commitstate, are:
//
//   - C1. A definite error holds for every delivery of its transaction ID (rejection.go).
//   - C2. A transaction is recycled only once it has no call and no resolution in progress.
//   - C3. A transaction commits only if its steps arrived once, in order, on one stream (step_order.go).
//   - C4. A commit starts and continues only while its abort could respond in time (deadline.go).
package coordinator
