package parakvv1

import "fmt"

// ClusterIDMetadataKey is optional gRPC metadata with a value from FormatClusterID.
// A node of another cluster rejects the call with UNAVAILABLE.
const ClusterIDMetadataKey = "parakv-cluster-id"

// FormatClusterID returns 16 lowercase hexadecimal digits.
func FormatClusterID(clusterID uint64) string { return fmt.Sprintf("%016x", clusterID) }
