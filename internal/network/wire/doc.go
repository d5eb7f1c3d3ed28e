// Package wire defines the messages between nodes and the commands in Raft
// entries, with their encodings. A message is immutable once sent, because a
// message to the same node is passed by pointer; see Detach. The package holds no state.
package wire
