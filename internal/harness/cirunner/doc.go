// Command cirunner runs the checks and tests of .ci/run, from the repository's root.
//
// A run has two phases, so that no compiler competes with a test that runs in real time:
//
//  1. The scripts in .ci/checks run, and every variant is compiled, on all cores at once.
//  2. `go test` runs once per variant, beside the scripts in .ci/tests.
//
// `go test` does not execute its test binaries itself. Through its -exec flag, it submits each
// one to the runner and waits for the result (submission.go). The runner lists the binary's
// tests and splits them into shards (shard.go). Each shard is a process on a lane, which is a
// set of cores that no other test uses meanwhile (core_pool.go).
//
// A failure stops nothing. The report at the end has the output of every failure (report.go).
package main
