// Package chunking is the flow control of large messages between a client and a node.
//
// A large message travels as chunks, between which the frames of small messages pass. The receiver acknowledges
// the chunks, and a Window bounds the unacknowledged ones. Otherwise they would fill the buffers of the sockets
// and proxies, and a small message would wait behind those. The owner of a Window serializes its calls.
package chunking
