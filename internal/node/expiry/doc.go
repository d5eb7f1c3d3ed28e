// Package expiry deletes rows in bulk: continuously for the cluster's expiry rules, and once for an
// operator's span deletion. Both write ordinary deletions, so reads, snapshots and backups need no rule for them.
//
// A pass (pass.go) sends wire.DeleteRows for a set of spans, a page at a time, until each key is covered. It
// follows handovers, and returns to the keys that were locked. The leaseholder finds and deletes the rows of a page.
// A sweep (sweep.go) repeats passes for one rule and one group whose lease the node holds. A span deletion
// (span_deletion.go) is one pass over all groups. No progress is stored: a repeated pass finds only what remains.
//
//   - E1. A request names a timestamp, and deletes only rows whose newest version is below it. So it
//     may be delayed or repeated, and never deletes a row that was rewritten.
//   - E2. The cutoff of a rule comes from a reading of the clock that precedes a refresh of the directory.
//     So each expired row had reached the age of a rule while that rule was in force, also on a node
//     that has missed its removal. Without the system group, no further row expires.
//   - E3. The cutoff discounts every step of cluster time (clock_steps.go).
//   - E4. A cluster that is closed for a restore deletes nothing.
//
// The control loop calls every method, unless the method says that any goroutine may.
package expiry
