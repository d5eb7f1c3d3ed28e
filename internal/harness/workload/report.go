package workload

import (
	"errors"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Report is the result of a run. docs/reference/bench.md defines its JSON fields, which
// scripts depend on.
type Report struct {
	Config
	DurationSeconds float64 `json:"duration"`
	WarmupSeconds   float64 `json:"warmup"`
	TimeoutSeconds  float64 `json:"timeout"`

	GeneratorCount int `json:"generator_count"`
	NodeCount      int `json:"node_count"`
	RangeCount     int `json:"range_count"`
	GroupCount     int `json:"group_count"`

	OfferedPerSecond      float64 `json:"offered_per_second"`
	CommittedPerSecond    float64 `json:"committed_per_second"`
	CommitP50MS           float64 `json:"commit_p50_ms"`
	CommitP99MS           float64 `json:"commit_p99_ms"`
	TransferP50MS         float64 `json:"transfer_p50_ms"`
	TransferP99MS         float64 `json:"transfer_p99_ms"`
	TransferP999MS        float64 `json:"transfer_p999_ms"`
	TransferMaxMS         float64 `json:"transfer_max_ms"`
	Worst10sTransferP99MS float64 `json:"worst_10s_transfer_p99_ms"`
	ReadP50MS             float64 `json:"read_p50_ms"`
	ReadP99MS             float64 `json:"read_p99_ms"`
	RejectionP50MS        float64 `json:"rejection_p50_ms"`
	RejectionP99MS        float64 `json:"rejection_p99_ms"`
	DeclineP50MS          float64 `json:"decline_p50_ms"`
	DeclineP99MS          float64 `json:"decline_p99_ms"`
	DuplicateP50MS        float64 `json:"duplicate_p50_ms"`
	DuplicateP99MS        float64 `json:"duplicate_p99_ms"`
	RepeatP50MS           float64 `json:"repeat_p50_ms"`
	RepeatP99MS           float64 `json:"repeat_p99_ms"`
	HottestReadP50MS      float64 `json:"hottest_read_p50_ms"`
	HottestReadP99MS      float64 `json:"hottest_read_p99_ms"`
	StatementP50MS        float64 `json:"statement_p50_ms"`
	StatementP99MS        float64 `json:"statement_p99_ms"`
	AuditOpenP50MS        float64 `json:"audit_open_p50_ms"`
	AuditOpenP99MS        float64 `json:"audit_open_p99_ms"`
	AuditP50MS            float64 `json:"audit_p50_ms"`
	AuditP99MS            float64 `json:"audit_p99_ms"`
	ScannedRowsPerSecond  float64 `json:"scanned_rows_per_second"`
	FeedLagP50MS          float64 `json:"feed_lag_p50_ms"`
	FeedLagP99MS          float64 `json:"feed_lag_p99_ms"`
	FeedTransferCount     int     `json:"feed_transfer_count"`
	FeedCatchUpPerSecond  float64 `json:"feed_catch_up_per_second"`
	ReturnedBalanceCount  int64   `json:"returned_balance_count"`
	UnknownBalanceCount   int64   `json:"unknown_balance_count"`
	ExpireAfterSeconds    float64 `json:"expire_after"`
	ExpiredRowCount       int64   `json:"expired_row_count"`

	OutcomeCounts
	WarmupAmbiguousCount int      `json:"warmup_ambiguous_count"`
	GeneratorShedCount   int      `json:"generator_shed_count"`
	RetryCount           int      `json:"retry_count"`
	ReadCount            int      `json:"read_count"`
	FailedReadCount      int      `json:"failed_read_count"`
	StatementCount       int      `json:"statement_count"`
	FailedStatementCount int      `json:"failed_statement_count"`
	SnapshotCount        int      `json:"snapshot_count"`
	ViolationCount       int      `json:"violation_count"`
	Violations           []string `json:"violations,omitempty"`

	NodeMeasurements
	PeakGeneratorMemoryBytes            uint64  `json:"peak_generator_memory_bytes"`
	CPUMicrosecondsPerTransfer          float64 `json:"cpu_microseconds_per_transfer"`
	DiskReadsPerTransfer                float64 `json:"disk_reads_per_transfer"`
	GeneratorCPUMicrosecondsPerTransfer float64 `json:"generator_cpu_microseconds_per_transfer"`
	GeneratorLagP50MS                   float64 `json:"generator_lag_p50_ms"`
	GeneratorLagP99MS                   float64 `json:"generator_lag_p99_ms"`

	MeasuredSeconds        float64 `json:"measured_seconds"`
	AccountCreationSeconds float64 `json:"account_creation_seconds"`
	PreloadSeconds         float64 `json:"preload_seconds"`
	CheckSeconds           float64 `json:"check_seconds"`
	CheckedTransferCount   int     `json:"checked_transfer_count"`
	CheckedKeyCount        int     `json:"checked_key_count"`

	Timeline []Second `json:"timeline"`
	// LatencyStages is absent from a merged report.
	LatencyStages []LatencyStage `json:"latency_stages,omitempty"`
	// Histograms holds the encoded latency histograms by name.
	Histograms map[string]string `json:"histograms,omitempty"`
}

// NodeMeasurements describe the whole cluster. They are zero without Config.NodeFigures.
type NodeMeasurements struct {
	ConsensusRoundTripMS float64 `json:"consensus_round_trip_ms"`
	UnresolvedLockCount  uint64  `json:"unresolved_lock_count"`
	NodeCPUCores         float64 `json:"node_cpu_cores"`
	PeakNodeMemoryBytes  uint64  `json:"peak_node_memory_bytes"`
	StoredBytesPerNode   uint64  `json:"stored_bytes_per_node"`
	DiskReadsPerSecond   float64 `json:"disk_reads_per_second"`
	StoreMeasurements
	EventCounts map[string]uint64 `json:"event_counts"`
}

// OutcomeCounts counts the responses to transfers and to their duplicates.
type OutcomeCounts struct {
	CommittedCount int `json:"committed_count"`
	RejectedCount  int `json:"rejected_count"`
	FailedCount    int `json:"failed_count"`
	AmbiguousCount int `json:"ambiguous_count"`
}

func (c *OutcomeCounts) addOutcome(result outcome) {
	switch result {
	case outcomeCommitted:
		c.CommittedCount++
	case outcomeDuplicate, outcomeInsufficientFunds:
		c.RejectedCount++
	case outcomeAmbiguous:
		c.AmbiguousCount++
	default:
		c.FailedCount++
	}
}

func (c *OutcomeCounts) addCounts(other OutcomeCounts) {
	c.CommittedCount += other.CommittedCount
	c.RejectedCount += other.RejectedCount
	c.FailedCount += other.FailedCount
	c.AmbiguousCount += other.AmbiguousCount
}

// Second describes the transfers that were intended to start in one second.
type Second struct {
	OutcomeCounts
	TransferP50MS     float64 `json:"transfer_p50_ms"`
	TransferP99MS     float64 `json:"transfer_p99_ms"`
	TransferMaxMS     float64 `json:"transfer_max_ms"`
	TransferHistogram string  `json:"transfer_histogram,omitempty"`
}

func newReport(config *Config, cluster *parakvv1.GetClusterResponse) *Report {
	return &Report{
		Config:          *config,
		DurationSeconds: config.Duration.Seconds(),
		WarmupSeconds:   config.Warmup.Seconds(),
		TimeoutSeconds:  config.Timeout.Seconds(),
		GeneratorCount:  1,
		NodeCount:       len(cluster.Nodes),
		RangeCount:      int(cluster.RangeCount),
		GroupCount:      int(cluster.GroupCount),
	}
}

func (r *Report) addMeasurements(recorder *recorder, usage loadUsage) error {
	r.MeasuredSeconds = usage.duration.Seconds()
	r.OfferedPerSecond = float64(recorder.offeredCount) / r.MeasuredSeconds
	r.CommittedPerSecond = float64(usage.acknowledgedCount) / r.MeasuredSeconds
	r.GeneratorLagP50MS = recorder.startLag.getMilliseconds(50)
	r.GeneratorLagP99MS = recorder.startLag.getMilliseconds(99)
	r.GeneratorShedCount, r.WarmupAmbiguousCount = recorder.shedCount, recorder.warmupAmbiguousCount
	r.RetryCount, r.LatencyStages = recorder.retryCount, recorder.stages.listStages()
	r.ReadCount, r.FailedReadCount = int(recorder.latencies[latencyRead].TotalCount()), recorder.failedQueryCounts[latencyRead]
	r.StatementCount, r.FailedStatementCount = int(recorder.latencies[latencyStatement].TotalCount()), recorder.failedQueryCounts[latencyStatement]

	r.NodeCPUCores = usage.nodes.CPUTime.Seconds() / r.MeasuredSeconds
	r.StoreMeasurements = usage.nodes.summarizeStores()
	r.StoredBytesPerNode = usage.nodes.getMeanStoredBytes()
	r.DiskReadsPerSecond = float64(usage.nodes.tableReadCount) / r.MeasuredSeconds
	r.PeakNodeMemoryBytes, r.EventCounts = usage.nodes.PeakMemoryBytes, usage.nodes.EventCounts
	if divisor := float64(usage.acknowledgedCount) * float64(time.Microsecond); divisor > 0 {
		r.CPUMicrosecondsPerTransfer = float64(usage.nodes.CPUTime) / divisor
		r.DiskReadsPerTransfer = r.DiskReadsPerSecond / r.CommittedPerSecond
		r.GeneratorCPUMicrosecondsPerTransfer = float64(usage.generatorCPUTime) / divisor
	}

	return r.addLatencies(recorder)
}

// addLatencies sets the percentiles, the timeline and the counts of outcomes.
func (r *Report) addLatencies(recorder *recorder) (err error) {
	getPercentiles := func(kind latencyKind) (p50, p99 float64) {
		return recorder.latencies[kind].getMilliseconds(50), recorder.latencies[kind].getMilliseconds(99)
	}
	r.CommitP50MS, r.CommitP99MS = getPercentiles(latencyCommit)
	r.TransferP50MS, r.TransferP99MS = getPercentiles(latencyTransfer)
	r.ReadP50MS, r.ReadP99MS = getPercentiles(latencyRead)
	r.RejectionP50MS, r.RejectionP99MS = getPercentiles(latencyRejection)
	r.DeclineP50MS, r.DeclineP99MS = getPercentiles(latencyDecline)
	r.DuplicateP50MS, r.DuplicateP99MS = getPercentiles(latencyDuplicate)
	r.RepeatP50MS, r.RepeatP99MS = getPercentiles(latencyRepeat)
	r.HottestReadP50MS, r.HottestReadP99MS = getPercentiles(latencyHottestRead)
	r.StatementP50MS, r.StatementP99MS = getPercentiles(latencyStatement)
	r.AuditOpenP50MS, r.AuditOpenP99MS = getPercentiles(latencyAuditOpen)
	r.AuditP50MS, r.AuditP99MS = getPercentiles(latencyAudit)
	r.TransferP999MS = recorder.latencies[latencyTransfer].getMilliseconds(99.9)
	r.TransferMaxMS = recorder.latencies[latencyTransfer].getMilliseconds(100)
	r.Worst10sTransferP99MS = recorder.findWorstP99(10)
	encodeHistogram := func(histogram latencyHistogram) string {
		encoded, encodingErr := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		err = errors.Join(err, encodingErr)
		return string(encoded)
	}
	for _, record := range recorder.seconds {
		latency := record.transferLatency
		second := Second{
			OutcomeCounts: record.OutcomeCounts,
			TransferP50MS: latency.getMilliseconds(50), TransferP99MS: latency.getMilliseconds(99), TransferMaxMS: latency.getMilliseconds(100),
		}
		if r.IncludeHistograms {
			second.TransferHistogram = encodeHistogram(latency)
		}
		r.addCounts(second.OutcomeCounts)
		r.Timeline = append(r.Timeline, second)
	}
	if r.IncludeHistograms {
		r.Histograms = map[string]string{}
		for kind, histogram := range recorder.latencies {
			r.Histograms[latencyNames[kind]] = encodeHistogram(histogram)
		}
	}
	return err
}

// ComputeP99 returns the milliseconds of the transfers that started in seconds. It needs
// Config.IncludeHistograms.
func ComputeP99(seconds []Second) (float64, error) {
	total := newLatencyHistogram(secondSignificantDigits)
	for _, second := range seconds {
		if err := total.addEncoded(second.TransferHistogram); err != nil {
			return 0, err
		}
	}
	return total.getMilliseconds(99), nil
}
