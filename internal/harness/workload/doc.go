// Package workload drives the ledger transfer workload through the public
// client, measures it, and checks the stored ledger against the responses that
// the clients received.
//
// Run is the entry point and lists the stages in order. Every key and value is a
// function of the seed and the transfer number, and responses are replayed during the load, so a run
// keeps only one byte per transfer. Any goroutine may call Run, which owns the clients and
// the goroutines that it starts.
package workload
