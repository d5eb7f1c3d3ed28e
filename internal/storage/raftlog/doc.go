// Package raftlog owns a node's write-ahead log: one append-only sequence of
// opaque records that all of the node's Raft groups share.
//
// Each Sync writes the buffered records as one checksummed batch into a
// segment file. The manifest lists the segment files in the order of their
// use, spare segments last. A spare is either pre-written in the
// background or recycled by Truncate, so a Sync is one overwrite and one
// fdatasync and changes no file system metadata. StartSync and FinishSync are
// the halves of Sync, between which an AsyncWriter can write without blocking.
//
// Recovery relies on these invariants:
//
//  1. A batch starts on a block boundary and lies within one segment. No block
//     of a durable batch is written again until Truncate has released it.
//  2. A batch is written only after its predecessor is durable. An invalid
//     batch followed by a valid header is therefore corruption, not a torn tail.
//  3. A batch header holds its Position and the log's random ID. Neither the
//     old contents of a recycled segment nor the bytes of a record match both.
//  4. A segment is written only while the durable manifest lists it, and is
//     reused only after the durable manifest has released its records.
//  5. Open makes what it reads durable and erases the header of a torn batch
//     before it returns, so a later Open agrees with it.
//
// Open treats damage that reaches the end of the log, such as a corrupt last
// batch, as a torn write. It then reports a lower end Position, which the caller
// can compare with a Position that it published. IsDamaged and IsCopyOf report
// the cases that a power loss cannot explain. Open rejects a copy that lacks part of
// its original with ErrIncompleteCopy (end_marker.go). GetContinuity reports whether
// the log provably lacks nothing (continuity.go).
//
// Append, GetEndPosition, RetireSegments and Truncate may be called from any goroutine. The
// other methods may be called by one goroutine at a time. The package starts
// goroutines only through Options.RunInBackground.
package raftlog
