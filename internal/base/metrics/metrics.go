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

var (
	eventDescription = prometheus.NewDesc("parakv_events_total", "Protocol events on this node.", []string{"event"}, nil)
	stageDescription = prometheus.NewDesc("parakv_commit_stage_seconds", "Duration of each stage of a commit.", []string{"stage"}, nil)
)

// stripeCount is enough for each event loop of most nodes to have its own stripe.
const stripeCount = 8

// Set holds the metrics of one node. It implements prometheus.Collector.
//
// The values are sums over stripes. A Set records in one of them, so event loops with different stripes write no common cache line.
type Set struct {
	stripes *[stripeCount]Set
	counts  []atomic.Uint64
	stages  *[stageCount]histogram
}

// New returns a Set with all counts at zero.
func New() *Set {
	stripes := new([stripeCount]Set)
	for index := range stripes {
		stripes[index] = Set{stripes: stripes, counts: make([]atomic.Uint64, len(eventNames)), stages: new([stageCount]histogram)}
	}
	return &stripes[0]
}

// GetLoopStripe returns a Set with the same values, for the use of one event loop.
func (s *Set) GetLoopStripe(loopIndex int) *Set { return &s.stripes[(loopIndex+1)%stripeCount] }

// Count records one occurrence of event.
func (s *Set) Count(event Event) { s.counts[event].Add(1) }

// Add records count occurrences of event.
func (s *Set) Add(event Event, count uint64) { s.counts[event].Add(count) }

// Observe records the duration of a stage.
func (s *Set) Observe(stage Stage, duration time.Duration) { s.stages[stage].observeDuration(duration) }

// GetCount returns how often event has occurred.
func (s *Set) GetCount(event Event) (count uint64) {
	for index := range s.stripes {
		count += s.stripes[index].counts[event].Load()
	}
	return count
}

// GetEventCounts returns the count of every event by name.
func (s *Set) GetEventCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(eventNames))
	for event, name := range eventNames {
		counts[name] = s.GetCount(Event(event))
	}
	return counts
}

// Describe implements prometheus.Collector.
func (s *Set) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- eventDescription
	descriptions <- stageDescription
}

// Collect implements prometheus.Collector.
func (s *Set) Collect(samples chan<- prometheus.Metric) {
	for name, count := range s.GetEventCounts() {
		samples <- prometheus.MustNewConstMetric(eventDescription, prometheus.CounterValue, float64(count), name)
	}
	for stage := range stageCount {
		samples <- s.makeStageSample(stage)
	}
}
