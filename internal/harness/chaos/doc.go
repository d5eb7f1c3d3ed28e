// Package chaos runs fault scenarios on the processes of a local cluster. It
// loads the cluster through the public client, records what the clients sent
// and received, and checks that record with package history.
//
// Run is the entry point and lists the stages in order. Each scenario is one
// function, which config.go lists. It runs on Run's goroutine and returns an
// error if its fault did not take effect. A broken guarantee is not an error
// but a violation in the Report.
//
// MeasureStrandedReads is the fault of one scenario without its load, for a
// cluster that runs elsewhere.
package chaos
