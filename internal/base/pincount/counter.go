// Package pincount counts the references to an object that several goroutines share. Any
// goroutine may call it.
package pincount

import "sync/atomic"

// Counter counts the users of an object, which is released when the count reaches zero.
type Counter struct{ count atomic.Int32 }

// AddFirstPin pins a new object, before any other goroutine has it.
func (c *Counter) AddFirstPin() { c.count.Store(1) }

// AddPin fails if the object was released.
func (c *Counter) AddPin() bool {
	for count := c.count.Load(); count > 0; count = c.count.Load() {
		if c.count.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// RemovePin reports whether the caller must release the object.
func (c *Counter) RemovePin() (isLast bool) { return c.count.Add(-1) == 0 }
