package router

import (
	"iter"
	"slices"
)

// CallSet tracks the calls of one operation, so that they can be cancelled together.
type CallSet struct {
	// calls may include finished ones.
	calls []*Call
}

// MakeCallSet returns an empty set that uses the capacity of buffer.
func MakeCallSet(buffer []*Call) CallSet { return CallSet{calls: buffer[:0]} }

// Start starts a call and adds it to the set.
func (s *CallSet) Start(router *Router, call *Call) {
	if len(s.calls) == cap(s.calls) {
		s.DropFinished()
		previous := s.calls
		if s.calls = slices.Grow(previous, max(len(previous), 8)); cap(s.calls) > cap(previous) {
			clear(previous) // The owner of the initial buffer keeps it.
		}
	}
	s.calls = append(s.calls, call)
	router.Start(call)
}

// DropFinished lets the garbage collector free the calls that have finished.
func (s *CallSet) DropFinished() {
	s.calls = slices.DeleteFunc(s.calls, func(c *Call) bool { return c.id == 0 })
}

// Cancel ends all calls without running their handlers.
func (s *CallSet) Cancel(router *Router) {
	for _, call := range s.calls {
		router.Cancel(call)
	}
	clear(s.calls)
	s.calls = s.calls[:0]
}

// IterateOutstanding yields the calls that have not finished.
func (s *CallSet) IterateOutstanding() iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for _, call := range s.calls {
			if call.id != 0 && !yield(call) {
				return
			}
		}
	}
}

// IsWaiting reports whether any outstanding request waits for a lock.
func (s *CallSet) IsWaiting() bool {
	return slices.ContainsFunc(s.calls, func(c *Call) bool { return c.id != 0 && c.waiting })
}

// IsAwaitingFailover reports whether any outstanding request has no leaseholder to go to, or one that is slow or seems to have failed.
// The age of a request is no evidence, because a healthy leaseholder may take long for it.
func (s *CallSet) IsAwaitingFailover(router *Router) bool {
	liveness := router.context.Liveness
	for call := range s.IterateOutstanding() {
		if !router.IsRouted(call.Group) || (call.target != 0 && (liveness.IsSlow(call.target) || liveness.HasOverdueReply(call.target, router.context.Now))) {
			return true
		}
	}
	return false
}
