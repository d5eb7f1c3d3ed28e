package parakvv1

// ClientIDMetadataKey names the optional gRPC metadata by which the calls of several connections count as one client's.
// Its value is random, and has ClientIDLength characters.
const (
	ClientIDMetadataKey = "parakv-client-id"
	ClientIDLength      = 32
)
