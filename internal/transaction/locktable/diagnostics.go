package locktable

import (
	"iter"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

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

// ListSpans returns the spans that the owner has locked. The caller must not change them.
func (o *Owner) ListSpans() []kv.Span { return o.spans.ListSpans() }

// CountWaiters returns the number of requests that wait for the owner.
func (o *Owner) CountWaiters() (waiterCount int) {
	for _, waiter := range o.waiters {
		if waiter.blocker == o {
			waiterCount++
		}
	}
	return waiterCount
}
