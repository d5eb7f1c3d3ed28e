// Package leaseholder evaluates the requests to one group during one term of
// leadership: it takes locks, serves reads, proposes commands, and detects
// transactions that their coordinator has abandoned. Every check happens here,
// against applied and proposed state, so applying a write never rejects it.
//
// A Leaseholder belongs to one event loop.
package leaseholder
