package commitbench

import (
	"slices"
	"time"
)

// delayQueue is a ring buffer of values that are pushed in the order of their due times.
type delayQueue[T any] struct {
	slots        []delayedValue[T]
	head, length int
}

type delayedValue[T any] struct {
	dueAt time.Duration
	value T
}

// push returns a slot that still holds its previous value, for the reuse of its memory.
func (q *delayQueue[T]) push(dueAt time.Duration) *T {
	if q.length == len(q.slots) {
		q.slots, q.head = slices.Concat(q.slots[q.head:], q.slots[:q.head], make([]delayedValue[T], q.length/4+1)), 0
	}
	slot := &q.slots[(q.head+q.length)%len(q.slots)]
	slot.dueAt = dueAt
	q.length++
	return &slot.value
}

// pop returns the first value, which is valid until the next push.
func (q *delayQueue[T]) pop() *T {
	slot := &q.slots[q.head]
	q.head, q.length = (q.head+1)%len(q.slots), q.length-1
	return &slot.value
}

func (q *delayQueue[T]) getDueTime() time.Duration {
	if q.length == 0 {
		return never
	}
	return q.slots[q.head].dueAt
}
