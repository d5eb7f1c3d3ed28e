// Package groupstate is the replicated state machine of one group: the intents,
// transaction records and resolution markers, and the versions that they resolve to.
//
// Versions and outcomes go to the store as they are applied. Everything else
// lives in memory and reaches the store only in a checkpoint, from which the log
// is replayed. Replay is idempotent, because every stored row is a final fact.
//
// A State belongs to one event loop.
package groupstate
