package metrics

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
	var lowerSeconds float64
	for index := range boundCount + 1 {
		bucket := Bucket{LowerSeconds: lowerSeconds, UpperSeconds: boundSeconds[min(index, boundCount-1)]}
		for stripe := range s.stripes {
			bucket.Count += s.stripes[stripe].stages[stage].buckets[index].Load()
		}
		buckets, lowerSeconds = append(buckets, bucket), bucket.UpperSeconds
	}
	return buckets
}
