// Package cli implements the parakv command line. Each command family has one
// file, and root.go lists the commands. RunMain is called once per process, from
// the main goroutine.
package cli
