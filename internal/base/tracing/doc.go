// Package tracing attributes the latency of a transaction to the stages of its critical path.
//
// The monotonic clocks of two nodes are unrelated, so only instants of one clock are ever
// subtracted. A Path travels with each acknowledgement of a Prepare and collects the
// durations that the leader and a follower measure. The coordinator adds the Path of the
// last acknowledgement to the transaction's Trace. The part of that round trip that no
// node accounts for is the network's.
//
// Both types have a cursor, the instant up to which all time is attributed. It only moves
// forward, so work that overlaps is counted once and the stages add up to the total.
//
// No decision of the protocol depends on a trace. Each value belongs to one event loop,
// except that any goroutine may list a SlowLog.
package tracing
