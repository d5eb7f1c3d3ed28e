package workload

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	maxTimeout = parakvv1.MaxTimeout
	// Histograms of a whole run resolve 0.1%. Those of one second resolve 1%,
	// which keeps each under 25 kB.
	runSignificantDigits    = 3
	secondSignificantDigits = 2
)

// latencyHistogram counts durations in microseconds.
type latencyHistogram struct{ *hdrhistogram.Histogram }

func newLatencyHistogram(significantDigits int) latencyHistogram {
	return latencyHistogram{hdrhistogram.New(1, maxTimeout.Microseconds(), significantDigits)}
}

func (h latencyHistogram) recordLatency(latency time.Duration) {
	// RecordValue fails only for a value outside the bounds.
	_ = h.RecordValue(min(max(latency, 0), maxTimeout).Microseconds())
}

func (h latencyHistogram) getMilliseconds(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

func (h latencyHistogram) addEncoded(encoded string) error {
	other, err := hdrhistogram.Decode([]byte(encoded))
	if err != nil {
		return fmt.Errorf("decode histogram=%.20q: %w", encoded, err)
	}
	h.Merge(other)
	return nil
}

// latencyKind selects a histogram of a whole run.
type latencyKind int

const (
	latencyCommit latencyKind = iota
	latencyTransfer
	// latencyRejection covers the next three kinds.
	latencyRejection
	latencyDecline
	latencyDuplicate
	latencyRepeat
	// latencyRead includes latencyHottestRead.
	latencyRead
	latencyHottestRead
	latencyStatement
	latencyAuditOpen
	latencyAudit
	latencyKindCount
)

// latencyNames are the keys of Report.Histograms.
var latencyNames = [latencyKindCount]string{
	"commit", "transfer", "rejection", "decline", "duplicate", "repeat", "read", "hottest_read", "statement", "audit_open", "audit",
}

// transferSample is the measurement of one submission.
type transferSample struct {
	outcome outcome
	// isRepeat marks a duplicate that was sent after the response to its transfer.
	isDuplicate, isRepeat, isShed bool
	retryCount                    int
	// stageMicroseconds is that of the client.CommitResult.
	stageMicroseconds []uint32
	// The times are offsets from the end of the warm-up.
	intendedStart, actualStart, commitStart, end time.Duration
}

func (s *transferSample) getRejectionKind() latencyKind {
	switch {
	case s.outcome == outcomeInsufficientFunds:
		return latencyDecline
	case s.isRepeat:
		return latencyRepeat
	default:
		return latencyDuplicate
	}
}

// secondRecord covers the transfers that were intended to start in one second.
type secondRecord struct {
	OutcomeCounts
	transferLatency latencyHistogram
}

// recorder accumulates the measurements of the transfers and reads whose
// intended start is after the warm-up. It is safe for concurrent use.
type recorder struct {
	timeout time.Duration

	mutex                               sync.Mutex
	latencies                           [latencyKindCount]latencyHistogram
	failedQueryCounts                   [latencyKindCount]int
	startLag                            latencyHistogram
	stages                              stageHistogram
	seconds                             []*secondRecord
	offeredCount, retryCount, shedCount int
	warmupAmbiguousCount                int
	// responseCounts counts the responses that arrived after the warm-up, whenever
	// their transfers started.
	responseCounts [outcomeCount]int
}

func newRecorder(timeout time.Duration) *recorder {
	r := &recorder{timeout: timeout, startLag: newLatencyHistogram(runSignificantDigits)}
	for kind := range r.latencies {
		r.latencies[kind] = newLatencyHistogram(runSignificantDigits)
	}
	return r
}

func (r *recorder) getSecond(index int) *secondRecord {
	for len(r.seconds) <= index {
		r.seconds = append(r.seconds, &secondRecord{transferLatency: newLatencyHistogram(secondSignificantDigits)})
	}
	return r.seconds[index]
}

func (r *recorder) recordTransfer(sample transferSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sample.end >= 0 {
		r.responseCounts[sample.outcome]++
	}
	if sample.intendedStart < 0 {
		if sample.outcome == outcomeAmbiguous {
			r.warmupAmbiguousCount++
		}
		return
	}
	second := r.getSecond(int(sample.intendedStart / time.Second))
	second.addOutcome(sample.outcome)
	r.retryCount += sample.retryCount
	if sample.isShed {
		r.shedCount++
	} else {
		r.startLag.recordLatency(sample.actualStart - sample.intendedStart)
	}
	if !sample.isDuplicate {
		r.offeredCount++
	}
	latency := sample.end - sample.intendedStart
	switch sample.outcome {
	case outcomeDuplicate, outcomeInsufficientFunds:
		r.latencies[latencyRejection].recordLatency(latency)
		r.latencies[sample.getRejectionKind()].recordLatency(latency)
		return
	case outcomeCommitted:
		r.latencies[latencyCommit].recordLatency(sample.end - sample.commitStart)
	default:
		latency = max(latency, r.timeout)
	}
	r.latencies[latencyTransfer].recordLatency(latency)
	second.transferLatency.recordLatency(latency)
	r.stages.recordTransfer(&sample, latency)
}

func (r *recorder) recordQuery(kind latencyKind, intendedStart, end time.Duration, succeeded bool) {
	if intendedStart < 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latency := end - intendedStart
	if !succeeded {
		r.failedQueryCounts[kind]++
		latency = max(latency, r.timeout)
	}
	r.latencies[kind].recordLatency(latency)
}

func (r *recorder) countResponses(outcomes ...outcome) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, outcome := range outcomes {
		count += r.responseCounts[outcome]
	}
	return count
}

// findWorstP99 returns the highest transfer p99 of any windowSeconds consecutive
// seconds, or that of the whole run if it is shorter. The load must have ended.
func (r *recorder) findWorstP99(windowSeconds int) float64 {
	worst := r.latencies[latencyTransfer].getMilliseconds(99)
	if len(r.seconds) <= windowSeconds {
		return worst
	}
	window := newLatencyHistogram(secondSignificantDigits)
	for end := windowSeconds; end <= len(r.seconds); end++ {
		window.Reset()
		for _, second := range r.seconds[end-windowSeconds : end] {
			window.Merge(second.transferLatency.Histogram)
		}
		worst = max(worst, window.getMilliseconds(99))
	}
	return worst
}
