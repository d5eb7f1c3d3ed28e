package parakvv1

// A direct stream carries the frames of Multiplex on a plain TCP connection to
// the node's port. The client first sends DirectStreamPreface. Each frame is its
// length in DirectFrameHeaderBytes big-endian bytes and then its protobuf encoding.
const (
	DirectStreamPreface    = "PKC1"
	DirectFrameHeaderBytes = 4
)
