// Package replica runs the Raft groups of one event loop: replication through
// the shared log, elections, leases, checkpoints, snapshots and membership.
//
// No group has a timer. A replica is ticked only while it has something to do,
// and a change in node liveness reactivates it. A Host belongs to one event loop.
//
// # Steady periods
//
// The Raft library allocates over a hundred objects per entry. While only ordinary
// entries of one term are appended and acknowledged, a replica therefore handles them
// itself (steady.go), and later replays them to the library all at once
// (steady_replay.go). Peers and the disk see only messages and records that the
// library could have produced, so the protocol is unchanged:
//
//   - S1. A period begins when the library has no pending output, the log ends with an
//     entry of the current term, and it has no unapplied membership change.
//   - S2. Any other input goes through replayAndGetRaft, which replays the period first. So the
//     term, vote, role and membership are constant within a period, and the library
//     never votes, probes, truncates or restores with an incomplete log.
//   - S3. A follower takes only an append that continues the end of its log, and
//     acknowledges it once it is durable, in order with the library's responses.
//   - S4. A leader has committed an entry of its term, so it may commit any later one
//     that a majority of voters has synced. It sends only to followers that the
//     library streams to, and a period is short, so flow control still holds.
//   - S5. The replay must reach the same commit index, or the node stops.
//
// steady_test.go compares every batch of events with a library that gets the same inputs.
//
// # Row gaps
//
// A follower whose entries were dropped installs the leader's state first, and then counts
// toward the majority while it fetches the rows. The entries that it skipped are a row gap
// (row_gaps.go). journal/replication/catch-up.md has the argument for these invariants:
//
//   - G1. A replica with row gaps votes, appends and applies like any other, and the rows
//     that it writes are exact. Its checkpoint has the gaps.
//   - G2. A majority has each committed entry, in its log or as rows. So a replica applies
//     the committed part of its log before a snapshot replaces it, and the gaps of two
//     voters never overlap.
//   - G3. Like a log-only replica, it may win an election but has no leaseholder. Unlike one, it
//     provides its state and rows, so any two voters can restore each other.
//   - G4. The gaps close once each key has had a whole stream, from a replica that lacks none of
//     their entries. The replica first applies as far as those sources, and flushes.
//   - G5. It confirms no Freeze, and its spans are not collected.
//   - G6. A stream is for the spans of one generation, which both nodes still store.
//   - G7. A joint configuration ends only once G2 holds without the outgoing voter.
//   - G8. The gaps also stay open until the stored rows equal those of a replica that lacks none of
//     their entries (copy_check.go). So a defect of a stream is repaired, or costs only time.
package replica
