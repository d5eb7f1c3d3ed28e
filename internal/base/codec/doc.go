// Package codec is the binary encoding of peer messages, log entries and
// checkpoints. A type describes its fields once, in a method that both encodes
// and decodes. A Codec belongs to one goroutine.
package codec
