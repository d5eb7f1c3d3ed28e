// Package frontend serves the KeyValue API over gRPC and direct streams. It decodes, limits
// and authorizes requests, and encodes their responses.
//
// A request passes from key_value.go, transact.go, multiplex.go or direct_stream.go to
// node.Submit. Event loops read direct streams and queue all responses. Any goroutine
// may call the exported functions.
package frontend
