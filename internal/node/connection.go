package node

import "github.com/lemonfield-pay/parakv/internal/transaction/coordinator"

// RecordActivity reports that input has arrived on a client's connection. Any goroutine may call it.
func (n *Node) RecordActivity(connection *coordinator.Connection) {
	connection.RecordActivity(n.environment.ReadMonotonic())
}

// RecordContact reports that any call, such as a probe, has arrived on a client's connection. Any goroutine may call it.
func (n *Node) RecordContact(connection *coordinator.Connection) {
	connection.RecordContact(n.environment.ReadMonotonic())
}
