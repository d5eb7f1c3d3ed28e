package workload

import (
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// The generator's stages follow those of a commit, in the indexes of stageBucket.sums.
const (
	stageGenerator = int(tracing.StageCount) + iota
	stageBeforeCommit
	stageRetries
	stageFailed
	stageCount
)

var generatorStageNames = [stageCount]string{stageGenerator: "generator", stageBeforeCommit: "before_commit", stageRetries: "retries", stageFailed: "failed"}

const (
	// The latencies in one bucket differ by 2%. The last bucket is above maxTimeout.
	stageBucketsPerDoubling = 32
	stageBucketCount        = 30 * stageBucketsPerDoubling
)

// LatencyStage is the mean time that three sets of transfers spent in one stage. In
// each set, the stages add up to the mean latency.
type LatencyStage struct {
	Stage string `json:"stage"`
	// P50MS is for the transfers from p45 to p55, P99MS for those from p98.75 to p99.25, and SlowestPercentMS for those above p99.
	P50MS            float64 `json:"p50_ms"`
	P99MS            float64 `json:"p99_ms"`
	SlowestPercentMS float64 `json:"slowest_percent_ms"`
}

// stageHistogram sums the stages of the transfers with about equal latency. So it covers
// every transfer in constant memory, although the percentiles are known only at the end.
type stageHistogram struct {
	buckets       [stageBucketCount]stageBucket
	transferCount int
}

type stageBucket struct {
	transferCount int
	sums          [stageCount]time.Duration
}

func (h *stageHistogram) recordTransfer(sample *transferSample, latency time.Duration) {
	bucket := &h.buckets[min(int(math.Log2(float64(max(latency.Microseconds(), 1)))*stageBucketsPerDoubling), stageBucketCount-1)]
	bucket.transferCount++
	h.transferCount++
	if sample.outcome != outcomeCommitted {
		bucket.sums[stageFailed] += latency
		return
	}
	remainder := sample.end - sample.actualStart
	bucket.sums[stageGenerator] += latency - remainder
	for stage, microseconds := range sample.stageMicroseconds[:min(len(sample.stageMicroseconds), int(tracing.StageCount))] {
		duration := time.Duration(microseconds) * time.Microsecond
		bucket.sums[stage] += duration
		remainder -= duration
	}
	switch {
	case len(sample.stageMicroseconds) == 0:
		bucket.sums[tracing.Unattributed] += remainder
	case sample.retryCount > 0:
		bucket.sums[stageRetries] += remainder
	default:
		bucket.sums[stageBeforeCommit] += remainder
	}
}

// computeMeanMilliseconds returns the mean of a stage over the transfers between two
// percentiles. A bucket on the boundary counts in proportion to its part within them.
func (h *stageHistogram) computeMeanMilliseconds(stage int, lowPercentile, highPercentile float64) float64 {
	lowRank, highRank := float64(h.transferCount)*lowPercentile/100, float64(h.transferCount)*highPercentile/100
	var rank, seconds float64
	for index := range h.buckets {
		count := float64(h.buckets[index].transferCount)
		if overlap := min(rank+count, highRank) - max(rank, lowRank); overlap > 0 {
			seconds += h.buckets[index].sums[stage].Seconds() / count * overlap / (highRank - lowRank)
		}
		rank += count
	}
	return math.Round(seconds*1e6) / 1000
}

// listStages omits the stages without any time.
func (h *stageHistogram) listStages() (stages []LatencyStage) {
	for stage, name := range generatorStageNames {
		if name == "" {
			name = tracing.GetStageName(tracing.Stage(stage))
		}
		means := LatencyStage{
			Stage: name, P50MS: h.computeMeanMilliseconds(stage, 45, 55), P99MS: h.computeMeanMilliseconds(stage, 98.75, 99.25),
			SlowestPercentMS: h.computeMeanMilliseconds(stage, 99, 100),
		}
		if means != (LatencyStage{Stage: name}) {
			stages = append(stages, means)
		}
	}
	return stages
}
