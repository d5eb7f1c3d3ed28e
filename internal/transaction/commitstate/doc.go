// Package commitstate is a coordinator's state machine for the outcome of one transaction. It has no
// I/O, callback or buffer: Step takes an event and lists the actions that the coordinator must perform.
// A Machine belongs to one event loop.
//
//   - M1. From Staged on, only the record or a replicated fence aborts a transaction.
//   - M2. The locks of a commit are resolved only after its record is final.
//   - M3. A commit is reported only once every Prepare is replicated, or the record says so.
package commitstate
