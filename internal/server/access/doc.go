// Package access decides what a client may do: by the role in its certificate, and by the key
// prefixes that the node's grants file gives to the certificate's name. It removes other keys from
// responses and errors, and reports denials and administrative actions to the audit log.
//
// The frontend checks each request of KeyValue with Caller.AuthorizeRequest. The interceptors
// cover all other services. Any goroutine may call any function, and only the interceptors block.
package access
