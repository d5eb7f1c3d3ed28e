// Package cpuyield lowers the CPU priority of background work. A Yielder belongs to
// one goroutine, which is not an event loop.
package cpuyield
