// Package affinity gives latency-critical goroutines cores of their own, and
// keeps the other threads of the process off them. It also reads the CPU time of a
// thread, and lets background work yield its core. Any goroutine may use it.
//
// A kernel may queue a woken thread behind a busy one although cores are idle,
// which delays it by milliseconds. journal/performance/event-loop.md has the measurements.
package affinity
