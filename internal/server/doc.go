// Package server runs a node in a real process. It owns the data directory,
// the sockets, the goroutines that drive the node's event loops, and the gRPC
// and HTTP services. One goroutine calls Listen and then Run; the other methods
// of a Server are safe for concurrent use.
//
// Package listener authenticates each connection and selects its protocol, and package
// frontend submits its requests. driver.go runs the loops that respond to them. store.go
// is the life cycle of one store: admission, service, and replacement after data loss.
package server
