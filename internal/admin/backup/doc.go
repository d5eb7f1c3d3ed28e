// Package backup writes one snapshot of a cluster to a directory, verifies such
// a directory, and restores it into a new cluster.
//
// A backup is a manifest (manifest.go) and numbered data files (data_file.go).
// Each block of a data file (block.go) names its backup and the span of keys that
// it covers, so a backup is whole exactly if its blocks tile the key space. That
// is also all the state of a resumed backup, and it does not depend on the ranges.
//
// The exported functions may be called from any goroutine.
package backup
