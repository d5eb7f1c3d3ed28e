package parakvv1

import "fmt"

// ClusterIDMetadataKey is optional gRPC metadata with a value from FormatClusterID.
// A node of another cluster rejects the call with UNAVAILABLE.
const ClusterIDMetadataKey = "parakv-cluster-id"

// ClientNameMetadataKey is optional gRPC metadata that labels the transactions of a call for operators.
// The node cuts it, and RequestFrame.ClientName, to MaxClientNameBytes.
const (
	ClientNameMetadataKey = "parakv-client-name"
	MaxClientNameBytes    = 128
)

// BackgroundMetadataKey is optional gRPC metadata of a unary call. The value "true" sets its Request.IsBackground.
const BackgroundMetadataKey = "parakv-background"

// RelayAddressMetadataKey is optional gRPC metadata with the registered address of a member, to which the node passes
// the call. It applies to KeyValue.GetCluster and to the services Monitoring, Tracing and Transactions.
const RelayAddressMetadataKey = "parakv-relay-address"

// FormatClusterID returns 16 lowercase hexadecimal digits.
func FormatClusterID(clusterID uint64) string { return fmt.Sprintf("%016x", clusterID) }
