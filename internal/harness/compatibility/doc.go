// Package compatibility tests that this version opens what earlier versions
// wrote. Each directory in testdata holds a backup and the data directories of a
// stopped 3-node cluster, with the rows that both must have. The nodes of v1-crash
// were killed with unfinished transactions in their checkpoints and logs.
//
// v8 has the formats of the release v0.1.0, which is commit 96e42872, and
// docs/reference/formats.md names the build of every other directory. Never
// regenerate one of them. A release that changes a format adds its own:
//
//	go test ./internal/harness/compatibility -regenerate NAME
//
// The flag replaces a directory that has the name.
package compatibility
