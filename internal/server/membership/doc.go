// Package membership takes a store from creation to membership in a cluster,
// and keeps its address known. It implements the Membership service and
// Admin.Initialize. A Member is safe for concurrent use.
//
// A cluster is created by two-phase commit, with the node that received
// Initialize as the initiator. The invariants are:
//
//  1. A store has at most one reservation, and takes none once it has a cluster ID.
//  2. The cluster exists once the initiator has saved its ID, which it does only
//     after every initial member has saved a reservation.
//  3. A reservation is released only after the initiator's store has reported
//     that the attempt ended without a cluster. If that store is lost, an attempt
//     with all other initial members may replace it.
//  4. A store's cluster ID never changes.
//
// An address or a store ID can be copied, so a random process ID identifies a run:
//
//  5. A store joins, and a node starts, only once its address has reached its process.
//  6. A node starts at a new address only if no process runs its store at a previous
//     one, and registers that address only while it serves.
//  7. Of two processes that find each other with one store, one exits and keeps its data.
package membership
