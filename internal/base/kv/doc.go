// Package kv defines the identifiers and key spans that all layers share, and
// the meaning of the operations on one key. It holds no state.
package kv
