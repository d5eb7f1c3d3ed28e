// Package backup writes one snapshot of a cluster to an object store, verifies such
// a backup, and restores it into a new cluster.
//
// A backup is a manifest (manifest.go) and numbered data files (data_file.go).
// Each block of a data file (block.go) names its backup and the span of keys that
// it covers, so a backup is whole exactly if its blocks tile the key space. That
// is also all the state of a resumed backup, and it does not depend on the ranges.
//
// Several processes can each take a Part (part.go). These rules keep a backup whole,
// also if two processes take the same part or one is paused:
//
//  1. A data file is created only if its name is free, and never changes.
//  2. The manifest changes by compare-and-set, and a complete part never changes.
//  3. A file is deleted only after its part is complete without it.
//
// The parts of a restore record their progress in the cluster, so the backup may be read-only.
//
// The exported functions may be called from any goroutine.
package backup
