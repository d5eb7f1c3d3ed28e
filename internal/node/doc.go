// Package node assembles the protocol's state machines into one node. It starts
// no goroutine and takes its clock, network and disk from an Environment, so the
// server and the simulation run the same code.
//
// A node has several shard loops, which each run some replicas and a
// coordinator, and one control loop, which runs the tasks of package control.
// The driver calls RunLoop from one goroutine per loop and runs one log sync at a time.
// While frames cost more than the shards' work, the first goroutine runs all shards
// (runner.go). Any goroutine may call the other methods.
package node
