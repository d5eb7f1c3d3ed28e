// Package filesync makes changes to a directory durable. It holds no state, and
// any goroutine other than an event loop may call it.
package filesync
