// Package compatibility tests that this version opens what earlier versions
// wrote. Each directory in testdata holds a backup and the data directories of a
// stopped 3-node cluster, with the rows that both must have. The nodes of v1-crash
// were killed with unfinished transactions in their checkpoints and logs.
//
// A release that changes a disk format or the backup format keeps the existing
// directories and adds one:
//
//	go test ./internal/harness/compatibility -regenerate NAME
//
// The flag replaces a directory that has the name.
package compatibility
