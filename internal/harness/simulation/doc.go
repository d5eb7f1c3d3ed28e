// Package simulation runs production nodes in one thread and in virtual time.
// The network, the clocks, the disks and the scheduling of event loops are
// functions of a seed, so a seed replays identically.
//
// Run executes the randomized scenario of a seed: clients and faults, then
// healing, convergence and the history checker.
//
//	go test ./internal/harness/simulation                        # a few dozen seeds
//	go test ./internal/harness/simulation -run Seeds -v -seed-count 10000 -first-seed 1
//	go test ./internal/harness/simulation -run Seeds -seed 42 -trace-file /tmp/42.trace
//
// A scripted test instead builds a Cluster, submits requests to a Host, injects
// faults through the Host and the Network, and calls RunUntil.
//
// A Cluster belongs to one goroutine. Different clusters may run in parallel.
package simulation
