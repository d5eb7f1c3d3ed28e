// Package eventloop defines what a state machine may use of the event loop that
// runs it. Only that loop's goroutine may use a Context.
package eventloop
