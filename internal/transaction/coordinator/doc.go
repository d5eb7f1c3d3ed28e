// Package coordinator runs the requests of clients. A Coordinator belongs to one event loop.
//
// A commit passes through these files, and state.go checks each of its transitions:
//
//  1. transaction.go folds the operations of each step into one write per key.
//  2. prepare.go builds one Prepare per group and the STAGING record, and commit.go sends them.
//  3. decide.go responds once all are replicated, marks the record COMMITTED and resolves the locks.
//  4. abort.go ends a transaction that cannot commit, and buffers.go recycles either kind.
//
// The invariants are:
//
//   - C1. From stateStaged on, only the record or a replicated fence aborts a transaction.
//   - C2. The locks of a commit are resolved only after its record is final.
//   - C3. A definite error holds for every delivery of its transaction ID (rejection.go).
//   - C4. A transaction is recycled only once it has no call and no resolution in progress.
//   - C5. A transaction commits only if its steps arrived once, in order, on one stream (step_order.go).
//   - C6. A commit starts and continues only while its abort could respond in time (deadline.go).
package coordinator
