package parakvv1

// A direct stream carries the frames of Multiplex on a TCP connection to the
// node's port. The client first sends DirectStreamPreface; under TLS it offers that
// as the ALPN protocol instead. Each frame is its length in DirectFrameHeaderBytes
// big-endian bytes and then its protobuf encoding.
const (
	DirectStreamPreface    = "PKC1"
	DirectFrameHeaderBytes = 4
)
