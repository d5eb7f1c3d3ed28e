// Package poller runs an event loop together with its socket reads and timers
// on one thread.
//
// Waking a thread costs about 50 µs of CPU and 70 µs of latency in a virtual
// machine, and passing an event between goroutines wakes up to three. A Poller
// reads its sockets itself, so a busy loop needs no wake-up and an idle one
// needs one. journal/performance/event-loop.md has the measurements.
//
// One goroutine calls Run. Any goroutine may call the other methods.
package poller
