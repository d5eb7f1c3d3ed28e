// Package changefeed merges the changes of all groups into whole transactions in commit order.
//
// A Merger is a state machine without I/O, a clock or a goroutine, so the server and the simulation
// run the same code. It belongs to its driver, which repeats three steps: send the reads of
// StartReads, pass their results to HandleResult, and deliver the result of TakeResponses.
//
//   - F1. A group's result has every change that will ever be in its interval (wire.ChangesResult).
//   - F2. Each cursor names its group's generation in one and the same directory, and a group
//     answers only for that generation. So the cursors cover every key exactly once.
//   - F3. Only changes up to the lowest resolved timestamp of all cursors are delivered. Commit
//     timestamps are unique, so those with one timestamp are one whole transaction.
//   - F4. A cursor whose generation has changed starts again at the delivered position.
//   - F5. Each reported position, other than the bounds of the request, has the node bits of this
//     cluster, so a cluster that is restored from it refuses that position.
//   - F6. The buffered changes and the reads in progress stay within the feed's share of the node's
//     budget. Only the transaction that follows the position may exceed it, so the feed always advances.
package changefeed
