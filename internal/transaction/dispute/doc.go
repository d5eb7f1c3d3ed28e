// Package dispute records the rows that verification has found to differ between the replicas of a
// group. A leaseholder refuses every request whose answer could depend on one of them.
//
// A Set is an immutable value, so any goroutine may read it.
//
//   - D1. A dispute leaves a Set only through an Update that covers its rows and their timestamps. Unless the
//     replicas of that Update are those that differed, their agreement is not enough: the rows must be repaired or decided.
//   - D2. A Set that would exceed its size limits joins neighboring disputes. It then also has the rows between them.
package dispute
