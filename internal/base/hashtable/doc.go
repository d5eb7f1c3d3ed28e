// Package hashtable is an open-addressing hash table for the transaction path.
// A lookup reads one cache line where a Go map reads three, and the caller
// supplies the hash, so a deletion does not read the key again. A Table belongs
// to one goroutine.
package hashtable
