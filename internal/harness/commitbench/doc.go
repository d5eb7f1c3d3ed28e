// Package commitbench measures the commit path of nine nodes on one goroutine, in
// virtual time. Its network, log files and clients reuse their memory, so a profile
// shows only the nodes:
//
//	go test ./internal/harness/commitbench -run '^$' -bench . -benchtime 100000x -cpuprofile cpu.out
//
// One operation is one transfer. The package has only tests.
package commitbench
