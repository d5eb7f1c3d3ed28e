// Package verification proves that the three replicas of each group store the same rows, and
// that the directory routes each range to the group that owns it. It repairs what differs.
//
// # Rows
//
// A pass (pass.go) compares one group, a page at a time. It can run on any node: it asks the
// voters (responder.go) for the digest of a page, and for the rows if the digests differ.
// It then sends each voter the rows that it lacks (repair_plan.go).
//
//   - V1. A page has only rows below the complete timestamp of every voter, which its applied
//     log determines. No later entry writes such a row, so the voters need not be at one index.
//   - V2. A page omits what any voter may have collected. A voter checks its horizons after its read.
//   - V3. A voter with a row gap or in a handover reads no page, and all read the spans of one generation.
//   - V4. A stored row is a committed fact, so a majority proves nothing. A row is copied even if one
//     voter has it, unless a voter without it may have collected its deletion. The operator decides those.
//   - V5. While a group has a difference, it keeps its ranges and the voters that are not lost, and a voter
//     that lacks rows avoids the lease. That ends only after the repairs are flushed.
//   - V6. A learner may have copied a difference. So from the first one on, a pass treats the learners as voters too.
//
// # Copies
//
// A replica that has imported its rows compares them with one voter before it serves (copy_check.go).
//
//   - V7. Its pages have every row that a stream may have brought, also above the complete timestamps. It takes
//     the rows that it lacks. One that the voter lacks is a difference only below both complete timestamps.
//   - V8. It changes no row of the voter. Any other difference becomes the group's verdict.
//
// Two copies that differ from each other need the operator even if the third voter is lost. Only then, and under V15, does a pass leave out a voter.
//
// # Disputes
//
// A leaseholder refuses a request that depends on one of its replica's disputes (disputes.go).
//
//   - V9. An unresolved row is a dispute of every replica, and a row that a replica lacks is one of that replica until
//     its repair. A pass ends them page by page. If it lacks one of the replicas that differed, it ends only
//     those that it repairs or the operator decides.
//   - V10. A copy and its reference take each other's disputes before they compare any row.
//   - V11. Cluster version 1 has no disputes. So each replica with a difference starts a pass when the version
//     rises or its node starts, and the finalization of the upgrade lasts until those have finished (finalization.go).
//   - V12. A key list deletes no disputed row. A replica of an earlier release, or one with a new dispute, may differ in any
//     row. So until a pass has covered all keys, its key lists delete only expired rows, and its group keeps its ranges and voters.
//     A node runs those passes at its start (first_pass.go).
//   - V13. A waiting copy can report a row after its decision. So a pass that decides rows repeats itself while that
//     lowers the number of their disputes.
//   - V14. A row that a waiting copy has kept under V12 looks like any deletion during its absence. While the group has no
//     dispute, it is unresolved without becoming one, so the other voters serve. That copy serves nothing, and still keeps all rows.
//   - V15. While one voter is suspected, a first pass compares and repairs the other two. It sends no final verdict, so they stay uncompared.
//     It also leaves out a suspected learner, which a later pass compares.
//
// # Routes
//
// A route check (routes.go) compares the directory with the spans that each leaseholder owns, and
// the nodes' copies of the directory with each other. A full directory change repairs both.
//
// A Verifier runs passes and route checks in the background (background.go), and on demand
// (run.go). The control loop calls every method, unless the method says that any goroutine may.
package verification
