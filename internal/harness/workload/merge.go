package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// MergeReports combines the reports of concurrent runs against one cluster. They need
// histograms, from which it computes the percentiles of all transfers together.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("report_count=0, expected at least 1")
	}
	first := reports[0]
	merged := &Report{
		Config: first.Config, DurationSeconds: first.DurationSeconds, WarmupSeconds: first.WarmupSeconds, TimeoutSeconds: first.TimeoutSeconds,
		NodeCount: first.NodeCount, RangeCount: first.RangeCount, GroupCount: first.GroupCount,
	}
	merged.Endpoints, merged.Zone, merged.IncludeHistograms, merged.NodeFigures = nil, "", true, false
	merged.Rate, merged.ClientCount, merged.AccountCount, merged.FeeAccountCount, merged.PreloadBytes = 0, 0, 0, 0, 0
	latencies := newRecorder(0)
	for index, report := range reports {
		if !report.StartTime.Equal(first.StartTime) || report.WarmupSeconds != first.WarmupSeconds || report.DurationSeconds != first.DurationSeconds {
			return nil, fmt.Errorf("report %d has %s, but report 1 has %s", index+1, report.describeInterval(), first.describeInterval())
		}
		if err := latencies.addReport(report); err != nil {
			return nil, fmt.Errorf("report %d: %w", index+1, err)
		}
		merged.addTotals(report)
	}
	if merged.CommittedPerSecond > 0 {
		merged.CPUMicrosecondsPerTransfer = merged.NodeCPUCores * 1e6 / merged.CommittedPerSecond
		merged.DiskReadsPerTransfer = merged.DiskReadsPerSecond / merged.CommittedPerSecond
		merged.GeneratorCPUMicrosecondsPerTransfer /= merged.CommittedPerSecond
	}
	return merged, merged.addLatencies(latencies)
}

func (r *Report) describeInterval() string {
	return fmt.Sprintf("start_time=%s, warmup=%g and duration=%g", r.StartTime.Format(time.RFC3339), r.WarmupSeconds, r.DurationSeconds)
}

// addTotals weights GeneratorCPUMicrosecondsPerTransfer with the rate of commits.
func (r *Report) addTotals(other *Report) {
	r.GeneratorCount += other.GeneratorCount
	r.Endpoints = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Endpoints, other.Endpoints))))
	r.Rate += other.Rate
	r.ClientCount += other.ClientCount
	r.AccountCount += other.AccountCount
	r.FeeAccountCount += other.FeeAccountCount
	r.PreloadBytes += other.PreloadBytes
	r.OfferedPerSecond += other.OfferedPerSecond
	r.CommittedPerSecond += other.CommittedPerSecond
	r.GeneratorCPUMicrosecondsPerTransfer += other.GeneratorCPUMicrosecondsPerTransfer * other.CommittedPerSecond
	r.GeneratorShedCount += other.GeneratorShedCount
	r.WarmupAmbiguousCount += other.WarmupAmbiguousCount
	r.ScannedRowsPerSecond += other.ScannedRowsPerSecond
	r.RetryCount += other.RetryCount
	r.ReadCount += other.ReadCount
	r.FailedReadCount += other.FailedReadCount
	r.StatementCount += other.StatementCount
	r.FailedStatementCount += other.FailedStatementCount
	r.SnapshotCount += other.SnapshotCount
	r.CheckedTransferCount += other.CheckedTransferCount
	r.CheckedKeyCount += other.CheckedKeyCount
	r.ExpiredRowCount += other.ExpiredRowCount
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations[:min(len(other.Violations), maxViolationMessageCount-len(r.Violations))]...)

	r.MeasuredSeconds = max(r.MeasuredSeconds, other.MeasuredSeconds)
	r.AccountCreationSeconds = max(r.AccountCreationSeconds, other.AccountCreationSeconds)
	r.PreloadSeconds = max(r.PreloadSeconds, other.PreloadSeconds)
	r.CheckSeconds = max(r.CheckSeconds, other.CheckSeconds)
	r.GeneratorLagP50MS = max(r.GeneratorLagP50MS, other.GeneratorLagP50MS)
	r.GeneratorLagP99MS = max(r.GeneratorLagP99MS, other.GeneratorLagP99MS)
	r.PeakGeneratorMemoryBytes = max(r.PeakGeneratorMemoryBytes, other.PeakGeneratorMemoryBytes)
	// Node figures cover the whole cluster in each report that has them.
	if other.NodeFigures && !r.NodeFigures {
		r.NodeFigures, r.NodeMeasurements = true, other.NodeMeasurements
	}
}

// addReport adds the histograms and the counts of each second.
func (r *recorder) addReport(report *Report) error {
	if report.Histograms == nil {
		return errors.New("histograms is absent; pass --json --histograms to each run")
	}
	var err error
	for kind, histogram := range r.latencies {
		err = errors.Join(err, histogram.addEncoded(report.Histograms[latencyNames[kind]]))
	}
	for index, second := range report.Timeline {
		record := r.getSecond(index)
		record.addCounts(second.OutcomeCounts)
		err = errors.Join(err, record.transferLatency.addEncoded(second.TransferHistogram))
	}
	return err
}
