// Package queue edits slices whose items leave mostly near the front. Any goroutine may call it.
package queue

import "slices"

// shortLength is the number of items whose move costs less than the capacity that a new front would lose.
const shortLength = 64

// Delete is slices.Delete, but it moves the items before start if those after end are many more.
func Delete[T any](items []T, start, end int) []T {
	if len(items)-end <= start+shortLength {
		return slices.Delete(items, start, end)
	}
	count := end - start
	copy(items[count:], items[:start])
	clear(items[:count])
	return items[count:]
}
