// Package listener accepts a node's connections. It bounds their number, authenticates them,
// selects their protocol and checks the roles of HTTP requests. Any goroutine may call it.
package listener
