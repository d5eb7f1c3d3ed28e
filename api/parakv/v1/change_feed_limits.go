package parakvv1

// Limits of the ChangeFeed service.
const (
	// MaxChangeSpanCount limits the spans of one ReadChanges.
	MaxChangeSpanCount = 1000
	// MaxChangeSpanBytes limits the total size of their bounds.
	MaxChangeSpanBytes = 64 << 10
	// MaxChangeFeedCount limits the concurrent ReadChanges streams of one node.
	MaxChangeFeedCount = 32
)
