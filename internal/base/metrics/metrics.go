package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Stage is a timed step of a commit.
type Stage int

// The stages of a commit.
const (
	// StageLockWait is the time that a request waited for locks at a leaseholder.
	StageLockWait Stage = iota
	// StageLogSync is one write and fdatasync of the Raft log.
	StageLogSync
	// StageConsensus runs from a leader's proposal to its commit.
	StageConsensus
	// StageCommit runs from the commit request to the coordinator's response.
	StageCommit
	// StageRecord runs from that response until the COMMITTED record is replicated.
	StageRecord
	// StageResolution runs from the COMMITTED record until every lock is resolved.
	StageResolution
	// StageEventBatch is one batch of an event loop, which every other stage waits for.
	StageEventBatch
	// StageHandoverFreeze is the time for which a source did not serve the spans of a handover.
	StageHandoverFreeze
	// StageAdmission is the time that a request waited for its coordinator's window, if it had to.
	StageAdmission
	stageCount
)

var stageNames = [stageCount]string{"lock_wait", "log_sync", "consensus", "commit", "record", "resolution", "event_batch", "handover_freeze", "admission"}

var eventDescription = prometheus.NewDesc("parakv_events_total", "Protocol events on this node.", []string{"event"}, nil)

// Set holds the metrics of one node. It implements prometheus.Collector.
type Set struct {
	counts     []atomic.Uint64
	histograms *prometheus.HistogramVec
	stages     [stageCount]prometheus.Observer
}

// New returns a Set with all counts at zero.
func New() *Set {
	s := &Set{
		counts: make([]atomic.Uint64, len(eventNames)),
		histograms: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "parakv_commit_stage_seconds",
			Help:    "Duration of each stage of a commit.",
			Buckets: prometheus.ExponentialBucketsRange(0.0001, 10, 41),
		}, []string{"stage"}),
	}
	for stage, name := range stageNames {
		s.stages[stage] = s.histograms.WithLabelValues(name)
	}
	return s
}

// Count records one occurrence of event.
func (s *Set) Count(event Event) { s.counts[event].Add(1) }

// Add records count occurrences of event.
func (s *Set) Add(event Event, count uint64) { s.counts[event].Add(count) }

// Observe records the duration of a stage.
func (s *Set) Observe(stage Stage, duration time.Duration) {
	s.stages[stage].Observe(duration.Seconds())
}

// GetEventCounts returns the count of every event by name.
func (s *Set) GetEventCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(eventNames))
	for event, name := range eventNames {
		counts[name] = s.counts[event].Load()
	}
	return counts
}

// Describe implements prometheus.Collector.
func (s *Set) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- eventDescription
	s.histograms.Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (s *Set) Collect(samples chan<- prometheus.Metric) {
	for name, count := range s.GetEventCounts() {
		samples <- prometheus.MustNewConstMetric(eventDescription, prometheus.CounterValue, float64(count), name)
	}
	s.histograms.Collect(samples)
}

// GetCount returns how often event has occurred.
func (s *Set) GetCount(event Event) uint64 { return s.counts[event].Load() }
