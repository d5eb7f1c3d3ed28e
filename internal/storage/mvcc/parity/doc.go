// Package parity owns the parity file of each table, from which it locates and
// corrects damaged sectors, on request or within the read that finds them.
//
// Any goroutine may call it. Calls of WriteFile for one directory must not overlap,
// because they share a temporary file.
package parity
