// Package cli implements the parakv command line. It owns the flags, the input
// and output formats and the exit codes; root.go lists the commands. RunMain is
// called once per process, from the main goroutine.
package cli
