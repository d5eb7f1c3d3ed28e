// Package history checks a record of what clients sent and received against the
// store's guarantees. It shares no code with the store, so a defect in the store
// cannot hide in the checker too.
//
// The outcome, replay and freshness checks use the timestamps that the store
// reported. The balance, dependency and linearizability checks use only values
// and real time. All but the last take O(n log n) time in the size of the
// history, and the last is bounded.
//
// A recorder has three obligations:
//
//   - The history starts from an empty store and contains every write.
//   - All times come from one monotonic clock.
//   - A transaction that may end without a known outcome puts a value that no
//     other transaction puts, at a key without adds that a final read covers.
//     The checker treats the transaction as committed if a read saw that value.
//
// Check uses several cores, does not modify its input and is safe for concurrent use.
package history
