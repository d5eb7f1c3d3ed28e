// Package conformance holds the test suite that every client must pass.
//
// A test sends language-neutral requests (protocol_test.go) to a driver, which turns each into calls of its
// client. The Go client's driver runs in the test's process, so `go test` needs only Go. The flag -driver adds
// a process that speaks the same protocol; .ci/tests/clients-test.sh passes those of TypeScript and Python.
//
// Faults come from a gRPC proxy (proxy_test.go), a TCP proxy (tcp_proxy_test.go) and signals to nodes (ledger_test.go).
// defects_test.go proves that the cases fail for a client with a known defect.
package conformance
