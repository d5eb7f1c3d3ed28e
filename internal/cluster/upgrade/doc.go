// Package upgrade decides from the nodes' reports whether a cluster can take its next version.
// It holds no state, and any goroutine may call it.
//
// A finalization has three steps, and may be interrupted and repeated at any point:
//
//  1. FindTarget requires that every member responds and runs a binary with the same highest version.
//  2. Every member syncs a marker for that version, after which earlier binaries refuse its data.
//  3. RaiseVersion changes the directory, unless it has gained a member without a marker.
//
// A join is a change of the same directory, so it either precedes step 3 and fails it, or sees the new version.
package upgrade
