// Package router delivers requests to the leaseholder of a group. It follows
// redirects, re-sends after a loss or failover, and probes a group that has no
// leaseholder once on behalf of all waiting calls. Every request is idempotent.
// A Router belongs to one event loop.
//
// A call waits in the outbox (outbox.go) for the end of the batch interval, and is re-sent until it has
// a response. outage.go finds a lost leaseholder, backlog.go paces the commits that waited for
// it, and moved.go follows a handover.
//
//   - R1. A handler runs at most once, and never after Cancel.
//   - R2. A call ID is a slot and a serial number, so a late response does not reach the slot's next call.
//   - R3. A request may be delivered any number of times, also after its call has ended.
package router
