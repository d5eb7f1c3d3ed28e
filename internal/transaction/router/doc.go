// Package router delivers requests to the leaseholder of a group. It follows
// redirects, re-sends after a loss or failover, and probes a group that has no
// leaseholder once on behalf of all waiting calls. Every request is idempotent.
// A Router belongs to one event loop.
package router
