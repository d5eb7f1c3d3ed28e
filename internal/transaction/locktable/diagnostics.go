package locktable

import "iter"

// IterateKeys yields each key that the owner has locked, in order of acquisition.
func (o *Owner) IterateKeys() iter.Seq2[[]byte, Mode] {
	return func(yield func([]byte, Mode) bool) {
		for _, l := range o.locks {
			if !yield(l.state.key, l.mode) {
				return
			}
		}
	}
}

// CountWaiters returns the number of requests that wait for the owner.
func (o *Owner) CountWaiters() (waiterCount int) {
	for _, waiter := range o.waiters {
		if waiter.blocker == o {
			waiterCount++
		}
	}
	for _, l := range o.locks {
		if c := l.state.contention; c != nil && len(c.reads) > 0 && c.reads[0].blocker == o {
			for _, read := range c.reads {
				if read.isQueued {
					waiterCount++
				}
			}
		}
		for _, waiter := range l.state.listClaims(ModeExclusive) {
			if waiter.isQueued && l.next == nil {
				waiterCount++
			}
		}
	}
	return waiterCount
}
