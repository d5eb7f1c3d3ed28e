// Package copyprogress records which keys a replica with row gaps has already copied.
//
// The rows of one key do not depend on those of another, so each interval of keys may come from
// another source, at another time. An interval is complete for the gaps that the replica had when it
// requested it. After a further gap it lacks only the rows from the timestamp of that request on.
//
// A Progress belongs to the event loop of its replica.
package copyprogress
