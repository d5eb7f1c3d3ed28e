// Package directory describes the nodes, groups and ranges of a cluster and
// routes keys to groups. A Directory is immutable once published, so any
// goroutine may read it; a change makes a copy with a higher Version.
package directory
