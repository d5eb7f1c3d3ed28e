// Package metrics owns a node's event counters and commit stage histograms. A
// Set is safe for concurrent use and does no I/O.
package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Event is a counted occurrence. The events include each rare protocol path, so
// that a test can tell whether it ran.
type Event int

var eventNames []string

func defineEvent(name string) Event {
	eventNames = append(eventNames, name)
	return Event(len(eventNames) - 1)
}

// String returns the event's key in GetEventCounts.
func (e Event) String() string { return eventNames[e] }

// Events at a coordinator.
var (
	TransactionCommitted = defineEvent("transaction_committed")
	TransactionAborted   = defineEvent("transaction_aborted")
	TransactionAmbiguous = defineEvent("transaction_ambiguous")
	TransactionWounded   = defineEvent("transaction_wounded")
	TransactionTimedOut  = defineEvent("transaction_timed_out")
	OneEntryCommit       = defineEvent("one_entry_commit")
	AbortFoundCommitted  = defineEvent("abort_found_committed")
	ConditionFailed      = defineEvent("condition_failed")
	ConditionUnconfirmed = defineEvent("condition_unconfirmed")
	ReadSecondRound      = defineEvent("read_second_round")
	RequestResent        = defineEvent("request_resent")
	RequestShed          = defineEvent("request_shed")
)

// Events at a leaseholder.
var (
	LockWait          = defineEvent("lock_wait")
	WriteReplayed     = defineEvent("write_replayed")
	WriteFenced       = defineEvent("write_fenced")
	DuplicateFenced   = defineEvent("duplicate_fenced")
	WriteExpired      = defineEvent("write_expired")
	AddResolvedEarly  = defineEvent("add_resolved_out_of_order")
	PushSent          = defineEvent("push_sent")
	RecoveryRequested = defineEvent("recovery_requested")
	RecoveryStarted   = defineEvent("recovery_started")
	RecoveryCommitted = defineEvent("recovery_committed")
	RecoveryAborted   = defineEvent("recovery_aborted")
	RecoveryNoRecord  = defineEvent("recovery_no_record")
	RecoveryQuerySent = defineEvent("recovery_query_sent")
	RecoveryResolved  = defineEvent("recovery_resolution_sent")
	RecordCleanedUp   = defineEvent("record_cleaned_up")
)

// Events of replication.
var (
	ElectionStarted       = defineEvent("election_started")
	LeaderElected         = defineEvent("leader_elected")
	LeaseTransferred      = defineEvent("lease_transfer_started")
	TransferAbandoned     = defineEvent("lease_transfer_abandoned")
	PromiseWithdrawn      = defineEvent("promise_withdrawn")
	SnapshotSent          = defineEvent("snapshot_sent")
	SnapshotInstalled     = defineEvent("snapshot_installed")
	MembershipChanged     = defineEvent("membership_changed")
	ReplicaRemoved        = defineEvent("replica_removed")
	RollbackDetected      = defineEvent("rollback_detected")
	LogTruncated          = defineEvent("log_truncated")
	LogSynced             = defineEvent("log_synced")
	DirectAcknowledgement = defineEvent("direct_acknowledgement")
	EntryProposed         = defineEvent("entry_proposed")
	FrameSent             = defineEvent("frame_sent")
)

// Events of the store.
var (
	CollectionFinished   = defineEvent("garbage_collection_finished")
	VersionCollected     = defineEvent("version_collected")
	RequestPreloaded     = defineEvent("request_preloaded")
	WriteRefusedDiskFull = defineEvent("write_refused_disk_full")
	WriteDelayed         = defineEvent("write_delayed_by_backlog")
	ReadExpired          = defineEvent("read_expired")
)

// Events of handovers.
var (
	HandoverFrozen    = defineEvent("handover_frozen")
	HandoverAccepted  = defineEvent("handover_accepted")
	HandoverCancelled = defineEvent("handover_cancelled")
	HandoverWithdrawn = defineEvent("handover_withdrawn")
	ReplicaFounded    = defineEvent("replica_founded")
	RequestHeld       = defineEvent("request_held")
	RequestMisrouted  = defineEvent("request_misrouted")
	RequestRerouted   = defineEvent("request_rerouted")
	PrepareSplit      = defineEvent("prepare_split")
)

// Frames that carry at least one request or reply of a phase of recovery.
// Coordinators resolve locks with the same messages.
var (
	RecoverFrameSent      = defineEvent("recover_frame_sent")
	QueryFrameSent        = defineEvent("query_frame_sent")
	QueryReplyFrameSent   = defineEvent("query_reply_frame_sent")
	ResolveFrameSent      = defineEvent("resolve_frame_sent")
	ResolveReplyFrameSent = defineEvent("resolve_reply_frame_sent")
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
	// StageCommit runs from the commit request to the coordinator's answer.
	StageCommit
	// StageRecord runs from that answer until the COMMITTED record is replicated.
	StageRecord
	// StageResolution runs from the COMMITTED record until every lock is resolved.
	StageResolution
	// StageEventBatch is one batch of an event loop, which every other stage waits for.
	StageEventBatch
	// StageHandoverFreeze is the time for which a source did not serve the spans of a handover.
	StageHandoverFreeze
	stageCount
)

var stageNames = [stageCount]string{"lock_wait", "log_sync", "consensus", "commit", "record", "resolution", "event_batch", "handover_freeze"}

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
