package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// Bucket counts the durations above LowerSeconds and up to UpperSeconds. The
// bounds are equal in the last bucket, which has no upper limit.
type Bucket struct {
	LowerSeconds, UpperSeconds float64
	Count                      uint64
}

// Window measures what a Set records from the call of StartWindow on.
type Window struct {
	set          *Set
	eventCounts  map[string]uint64
	stageBuckets [stageCount][]Bucket
}

// StartWindow returns a Window that has recorded nothing yet.
func (s *Set) StartWindow() *Window {
	w := &Window{set: s, eventCounts: s.GetEventCounts()}
	for stage := range stageCount {
		w.stageBuckets[stage] = s.readBuckets(stage)
	}
	return w
}

// GetEventCounts returns the count of every event in the window by name.
func (w *Window) GetEventCounts() map[string]uint64 {
	counts := w.set.GetEventCounts()
	for name, startCount := range w.eventCounts {
		counts[name] -= startCount
	}
	return counts
}

// GetBuckets returns the histogram of a stage in the window, without empty buckets.
func (w *Window) GetBuckets(stage Stage) (buckets []Bucket) {
	for index, bucket := range w.set.readBuckets(stage) {
		if bucket.Count -= w.stageBuckets[stage][index].Count; bucket.Count > 0 {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func (s *Set) readBuckets(stage Stage) (buckets []Bucket) {
	var metric dto.Metric
	// Writing a histogram has no error path.
	_ = s.stages[stage].(prometheus.Metric).Write(&metric)
	var lowerSeconds float64
	var lowerCount uint64
	for _, bucket := range metric.GetHistogram().GetBucket() {
		buckets = append(buckets, Bucket{lowerSeconds, bucket.GetUpperBound(), bucket.GetCumulativeCount() - lowerCount})
		lowerSeconds, lowerCount = bucket.GetUpperBound(), bucket.GetCumulativeCount()
	}
	return append(buckets, Bucket{lowerSeconds, lowerSeconds, metric.GetHistogram().GetSampleCount() - lowerCount})
}
