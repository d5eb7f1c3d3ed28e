// Package rowcodec defines the encoding and the order of a store's keys and values,
// bounds of keys, and the form of a row in memory. mvcc's formatVersion numbers the
// encodings in key.go and value.go.
//
// It has no mutable state, so any goroutine may call it.
package rowcodec
