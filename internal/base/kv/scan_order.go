package kv

import (
	"bytes"
	"fmt"
)

// CheckScanKey panics unless key is within s, and follows previous in scan order. previous is nil for the first key.
// A scan that breaks this order has read damaged memory, so its node must stop instead of answering.
func (s Span) CheckScanKey(previous, key []byte, reverse bool) {
	isOrdered := previous == nil
	if !isOrdered {
		order := bytes.Compare(previous, key)
		isOrdered = order != 0 && (order > 0) == reverse
	}
	if !isOrdered || !s.Contains(key) {
		panic(fmt.Sprintf("a scan with start=%.200x, end=%.200x and reverse=%t found key=%.200x after previous_key=%.200x", s.Start, s.End, reverse, key, previous))
	}
}
