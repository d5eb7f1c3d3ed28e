package metrics

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const boundCount = 41

// boundSeconds are the inclusive upper bounds of the buckets, and bounds the same as durations.
var (
	boundSeconds = prometheus.ExponentialBucketsRange(0.0001, 10, boundCount)
	bounds       = func() (durations [boundCount]time.Duration) {
		for index, seconds := range boundSeconds {
			durations[index] = time.Duration(math.Round(seconds * float64(time.Second)))
		}
		return durations
	}()
)

// histogram counts durations with two atomic additions. That of the Prometheus library needs four, one of them in a loop.
type histogram struct {
	// sumMicroseconds overflows after 2,900 years of a sum that grows by 100 s per second.
	sumMicroseconds atomic.Int64
	// The last bucket has no upper bound.
	buckets [boundCount + 1]atomic.Uint64
}

func (h *histogram) observeDuration(duration time.Duration) {
	index, _ := slices.BinarySearch(bounds[:], duration)
	h.buckets[index].Add(1)
	h.sumMicroseconds.Add((duration + time.Microsecond/2).Microseconds())
}

func (s *Set) makeStageSample(stage Stage) prometheus.Metric {
	var count uint64
	cumulativeCounts := make(map[float64]uint64, boundCount)
	for index, bucket := range s.readBuckets(stage) {
		count += bucket.Count
		if index < boundCount {
			cumulativeCounts[bucket.UpperSeconds] = count
		}
	}
	var sumMicroseconds int64
	for index := range s.stripes {
		sumMicroseconds += s.stripes[index].stages[stage].sumMicroseconds.Load()
	}
	return prometheus.MustNewConstHistogram(stageDescription, count, float64(sumMicroseconds)/1e6, cumulativeCounts, stageNames[stage])
}
