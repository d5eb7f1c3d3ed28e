package workload

import (
	"errors"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Report is the result of a run. docs/bench.md defines its JSON fields, which
// scripts depend on.
type Report struct {
	Config
	DurationSeconds float64 `json:"duration"`
	WarmupSeconds   float64 `json:"warmup"`
	TimeoutSeconds  float64 `json:"timeout"`

	NodeCount  int `json:"node_count"`
	RangeCount int `json:"range_count"`
	GroupCount int `json:"group_count"`

	OfferedPerSecond      float64 `json:"offered_per_second"`
	CommittedPerSecond    float64 `json:"committed_per_second"`
	CommitP50MS           float64 `json:"commit_p50_ms"`
	CommitP99MS           float64 `json:"commit_p99_ms"`
	TransferP50MS         float64 `json:"transfer_p50_ms"`
	TransferP99MS         float64 `json:"transfer_p99_ms"`
	TransferP999MS        float64 `json:"transfer_p999_ms"`
	Worst10sTransferP99MS float64 `json:"worst_10s_transfer_p99_ms"`
	ReadP50MS             float64 `json:"read_p50_ms"`
	ReadP99MS             float64 `json:"read_p99_ms"`
	ConsensusRoundTripMS  float64 `json:"consensus_round_trip_ms"`

	OutcomeCounts
	RetryCount          int      `json:"retry_count"`
	ReadCount           int      `json:"read_count"`
	FailedReadCount     int      `json:"failed_read_count"`
	SnapshotCount       int      `json:"snapshot_count"`
	UnresolvedLockCount uint64   `json:"unresolved_lock_count"`
	ViolationCount      int      `json:"violation_count"`
	Violations          []string `json:"violations,omitempty"`

	CPUMicrosecondsPerTransfer          float64 `json:"cpu_microseconds_per_transfer"`
	NodeCPUCores                        float64 `json:"node_cpu_cores"`
	PeakNodeMemoryBytes                 uint64  `json:"peak_node_memory_bytes"`
	GeneratorCPUMicrosecondsPerTransfer float64 `json:"generator_cpu_microseconds_per_transfer"`
	GeneratorLagP50MS                   float64 `json:"generator_lag_p50_ms"`
	GeneratorLagP99MS                   float64 `json:"generator_lag_p99_ms"`

	MeasuredSeconds        float64 `json:"measured_seconds"`
	AccountCreationSeconds float64 `json:"account_creation_seconds"`
	CheckSeconds           float64 `json:"check_seconds"`
	CheckedTransferCount   int     `json:"checked_transfer_count"`
	CheckedKeyCount        int     `json:"checked_key_count"`

	EventCounts map[string]uint64 `json:"event_counts"`
	Timeline    []Second          `json:"timeline"`
	// Histograms holds the encoded latency histograms by name.
	Histograms map[string]string `json:"histograms,omitempty"`
}

// OutcomeCounts counts the responses to transfers and to their duplicates.
type OutcomeCounts struct {
	CommittedCount int `json:"committed_count"`
	RejectedCount  int `json:"rejected_count"`
	FailedCount    int `json:"failed_count"`
	AmbiguousCount int `json:"ambiguous_count"`
}

func (c *OutcomeCounts) addOutcomes(counts [outcomeCount]int) {
	c.CommittedCount += counts[outcomeCommitted]
	c.RejectedCount += counts[outcomeDuplicate] + counts[outcomeInsufficientFunds]
	c.FailedCount += counts[outcomeFailed]
	c.AmbiguousCount += counts[outcomeAmbiguous]
}

// Second describes the transfers that were intended to start in one second.
type Second struct {
	OutcomeCounts
	TransferP50MS     float64 `json:"transfer_p50_ms"`
	TransferP99MS     float64 `json:"transfer_p99_ms"`
	TransferHistogram string  `json:"transfer_histogram,omitempty"`
}

func newReport(config *Config, cluster *parakvv1.GetClusterResponse) *Report {
	return &Report{
		Config:          *config,
		DurationSeconds: config.Duration.Seconds(),
		WarmupSeconds:   config.Warmup.Seconds(),
		TimeoutSeconds:  config.Timeout.Seconds(),
		NodeCount:       len(cluster.Nodes),
		RangeCount:      int(cluster.RangeCount),
		GroupCount:      int(cluster.GroupCount),
	}
}

func (r *Report) addMeasurements(recorder *recorder, usage loadUsage) error {
	r.MeasuredSeconds = usage.duration.Seconds()
	r.OfferedPerSecond = float64(recorder.offeredCount) / r.MeasuredSeconds
	r.CommittedPerSecond = float64(usage.acknowledgedCount) / r.MeasuredSeconds
	r.CommitP50MS = recorder.commitLatency.getMilliseconds(50)
	r.CommitP99MS = recorder.commitLatency.getMilliseconds(99)
	r.TransferP50MS = recorder.transferLatency.getMilliseconds(50)
	r.TransferP99MS = recorder.transferLatency.getMilliseconds(99)
	r.TransferP999MS = recorder.transferLatency.getMilliseconds(99.9)
	r.Worst10sTransferP99MS = recorder.findWorstP99(10)
	r.ReadP50MS = recorder.readLatency.getMilliseconds(50)
	r.ReadP99MS = recorder.readLatency.getMilliseconds(99)
	r.GeneratorLagP50MS = recorder.startLag.getMilliseconds(50)
	r.GeneratorLagP99MS = recorder.startLag.getMilliseconds(99)
	r.RetryCount, r.ReadCount, r.FailedReadCount = recorder.retryCount, recorder.readCount, recorder.failedReadCount

	r.NodeCPUCores = usage.nodes.CPUTime.Seconds() / r.MeasuredSeconds
	r.PeakNodeMemoryBytes, r.EventCounts = usage.nodes.PeakMemoryBytes, usage.nodes.EventCounts
	if divisor := float64(usage.acknowledgedCount) * float64(time.Microsecond); divisor > 0 {
		r.CPUMicrosecondsPerTransfer = float64(usage.nodes.CPUTime) / divisor
		r.GeneratorCPUMicrosecondsPerTransfer = float64(usage.generatorCPUTime) / divisor
	}

	var encodingErr error
	encodeHistogram := func(histogram latencyHistogram) string {
		encoded, err := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		encodingErr = errors.Join(encodingErr, err)
		return string(encoded)
	}
	for _, record := range recorder.seconds {
		second := Second{TransferP50MS: record.transferLatency.getMilliseconds(50), TransferP99MS: record.transferLatency.getMilliseconds(99)}
		second.addOutcomes(record.outcomeCounts)
		r.addOutcomes(record.outcomeCounts)
		if r.IncludeHistograms {
			second.TransferHistogram = encodeHistogram(record.transferLatency)
		}
		r.Timeline = append(r.Timeline, second)
	}
	if r.IncludeHistograms {
		r.Histograms = map[string]string{
			"commit":   encodeHistogram(recorder.commitLatency),
			"transfer": encodeHistogram(recorder.transferLatency),
			"read":     encodeHistogram(recorder.readLatency),
		}
	}
	return encodingErr
}
