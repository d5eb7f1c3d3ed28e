package chaos

import (
	"slices"
	"time"
)

// Report is the result of a run. docs/reference/chaos.md defines its JSON fields, which
// scripts depend on.
type Report struct {
	Scenario        Scenario `json:"scenario"`
	Seed            uint64   `json:"seed"`
	DurationSeconds float64  `json:"duration"`
	Rate            float64  `json:"rate"`
	Failure         Failure  `json:"failure,omitempty"`
	NodeCount       int      `json:"node_count"`
	RangeCount      int      `json:"range_count"`
	GroupCount      int      `json:"group_count"`

	ViolationCount  int     `json:"violation_count"`
	CommittedCount  int     `json:"committed_count"`
	AmbiguousCount  int     `json:"ambiguous_count"`
	UnresolvedCount int     `json:"unresolved_count"`
	FailedCount     int     `json:"failed_count"`
	UnsentCount     int     `json:"unsent_count"`
	FaultCount      int     `json:"fault_count"`
	MaxReadStallMS  float64 `json:"max_read_stall_ms"`
	MaxWriteStallMS float64 `json:"max_write_stall_ms"`
	TransferP99MS   float64 `json:"transfer_p99_ms"`
	StrandedCount   int     `json:"stranded_count"`
	RecoveryCount   int     `json:"recovery_count"`

	// Only the metrics of the scenario are set.
	*CoordinatorCrashMetrics
	*LargeTransactionMetrics
	*LateQueryMetrics
	*ZoneOutageMetrics
	*MajorityLossMetrics
	*DiskMetrics
	*ClockSkewMetrics
	*OverloadMetrics
	*RebalanceMetrics
	*UpgradeMetrics
	*SlowNodeMetrics
	*ProductionMetrics

	CheckedTransactionCount int     `json:"checked_transaction_count"`
	FeedTransactionCount    int     `json:"feed_transaction_count"`
	CheckSeconds            float64 `json:"check_seconds"`
	VerifiedRowCount        uint64  `json:"verified_row_count"`
	// Faults describes each fault and its time, and Violations the first few violations.
	Faults      []string          `json:"faults"`
	Violations  []string          `json:"violations,omitempty"`
	EventCounts map[string]uint64 `json:"event_counts"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// computeMedianMS sorts samples, which must not be empty.
func computeMedianMS(samples []time.Duration) float64 {
	slices.Sort(samples)
	return convertToMilliseconds(samples[len(samples)/2])
}
