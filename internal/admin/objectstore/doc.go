// Package objectstore keeps named objects in a directory or in an S3-compatible
// bucket, behind one interface.
//
// Every write is atomic, durable and conditional. Immutable objects are created
// with the version Absent, and a mutable one advances by compare-and-set, so
// several processes can share a Store and a paused one overwrites nothing. A Lease
// only keeps two processes from doing the same work.
//
// All methods may be called from any goroutine.
package objectstore
