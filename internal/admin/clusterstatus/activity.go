package clusterstatus

import (
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

func summarizeActivity(responses []*parakvv1.SampleNodeResponse, window time.Duration) *Activity {
	var commitLatencies, consensusLatencies []*parakvv1.LatencyBucket
	var recoveries Recoveries
	hotKeys := []HotKey{}
	for _, response := range responses {
		recoveries.addEvents(response.WindowEventCounts)
		commitLatencies = append(commitLatencies, response.CommitLatencies...)
		consensusLatencies = append(consensusLatencies, response.ConsensusLatencies...)
		for _, hotKey := range response.HotKeys {
			hotKeys = append(hotKeys, HotKey{hotKey.Key, response.Status.NodeId, hotKey.TransactionCount, hotKey.MaxWaiterCount})
		}
	}
	slices.SortStableFunc(hotKeys, func(left, right HotKey) int {
		return cmp.Compare(right.TransactionCount+right.MaxWaiterCount, left.TransactionCount+left.MaxWaiterCount)
	})
	countEvent := func(event metrics.Event) (count uint64) {
		for _, response := range responses {
			count += response.WindowEventCounts[event.String()]
		}
		return count
	}
	return &Activity{
		WindowSeconds:            window.Seconds(),
		CommittedPerSecond:       float64(countEvent(metrics.TransactionCommitted)) / window.Seconds(),
		AbortedPerSecond:         float64(countEvent(metrics.TransactionAborted)) / window.Seconds(),
		AmbiguousCount:           countEvent(metrics.TransactionAmbiguous),
		ShedCount:                countEvent(metrics.RequestShed),
		RecoveryCount:            recoveries.CountAll(),
		CommitP50Milliseconds:    1000 * estimateQuantile(commitLatencies, 0.5),
		CommitP99Milliseconds:    1000 * estimateQuantile(commitLatencies, 0.99),
		ConsensusP50Milliseconds: 1000 * estimateQuantile(consensusLatencies, 0.5),
		HotKeys:                  keepFirst(hotKeys),
	}
}

// estimateQuantile returns seconds, interpolated within a bucket, or zero if the
// buckets are empty. They may be in any order, and those of several nodes repeat.
func estimateQuantile(buckets []*parakvv1.LatencyBucket, quantile float64) float64 {
	var totalCount uint64
	counts := map[float64]uint64{}
	for _, bucket := range buckets {
		counts[bucket.LowerSeconds] += bucket.Count
		totalCount += bucket.Count
	}
	slices.SortFunc(buckets, func(left, right *parakvv1.LatencyBucket) int {
		return cmp.Compare(left.LowerSeconds, right.LowerSeconds)
	})
	rank := quantile * float64(totalCount)
	for _, bucket := range buckets {
		count := float64(counts[bucket.LowerSeconds])
		if count > 0 && rank <= count {
			return bucket.LowerSeconds + (bucket.UpperSeconds-bucket.LowerSeconds)*rank/count
		}
		rank -= count
		delete(counts, bucket.LowerSeconds)
	}
	return 0
}
