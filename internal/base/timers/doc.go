// Package timers provides sleeps that a context interrupts. It holds no state, and
// any goroutine other than an event loop may call it.
package timers
