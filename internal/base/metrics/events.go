package metrics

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
	BlockingLimitReached = defineEvent("blocking_limit_reached")
	TransactionTimedOut  = defineEvent("transaction_timed_out")
	OneEntryCommit       = defineEvent("one_entry_commit")
	AbortFoundCommitted  = defineEvent("abort_found_committed")
	ConditionFailed      = defineEvent("condition_failed")
	ConditionUnconfirmed = defineEvent("condition_unconfirmed")
	ReadSecondRound      = defineEvent("read_second_round")
	RequestResent        = defineEvent("request_resent")
	RequestForwarded     = defineEvent("request_forwarded")
	TransactionQueued    = defineEvent("transaction_queued")
	ScanQueued           = defineEvent("scan_queued")
	GetQueued            = defineEvent("get_queued")
	ReadRechecked        = defineEvent("read_rechecked")
	RequestShed          = defineEvent("request_shed")
	BacklogPaced         = defineEvent("failover_backlog_paced")
)

// Events at a leaseholder.
var (
	LockWait          = defineEvent("lock_wait")
	WriteReplayed     = defineEvent("write_replayed")
	WriteFenced       = defineEvent("write_fenced")
	DuplicateRevoked  = defineEvent("duplicate_revoked")
	RejectionFenced   = defineEvent("rejection_fenced")
	WriteExpired      = defineEvent("write_expired")
	AddResolvedEarly  = defineEvent("add_resolved_out_of_order")
	PushSent          = defineEvent("push_sent")
	BalanceRead       = defineEvent("balance_read")
	BalanceUnknown    = defineEvent("balance_unknown")
	OutcomeRequested  = defineEvent("outcome_requested")
	WritePieceSent    = defineEvent("write_piece_sent")
	ReadRemainderSent = defineEvent("read_remainder_sent")
	CommitPieceStored = defineEvent("commit_piece_stored")
	// UnconfirmedReadRepeated counts the results of fresh reads that arrived without a matching report of the local follower.
	UnconfirmedReadRepeated = defineEvent("unconfirmed_read_repeated")
	LargeReadQueued         = defineEvent("large_read_queued")
	ScanRestarted           = defineEvent("scan_restarted")
	RequestPaused           = defineEvent("request_paused")
	TimestampRaised         = defineEvent("timestamp_raised")
	RecoveryRequested       = defineEvent("recovery_requested")
	RecoveryStarted         = defineEvent("recovery_started")
	RecoveryCommitted       = defineEvent("recovery_committed")
	RecoveryAborted         = defineEvent("recovery_aborted")
	RecoveryNoRecord        = defineEvent("recovery_no_record")
	RecoveryQuerySent       = defineEvent("recovery_query_sent")
	RecoveryResolved        = defineEvent("recovery_resolution_sent")
	RecordCleanedUp         = defineEvent("record_cleaned_up")
)

// Events of replication.
var (
	ElectionStarted       = defineEvent("election_started")
	LeaderElected         = defineEvent("leader_elected")
	LeaseTransferred      = defineEvent("lease_transfer_started")
	RequestAwaitedLease   = defineEvent("request_awaited_lease")
	TransferAbandoned     = defineEvent("lease_transfer_abandoned")
	PromiseWithdrawn      = defineEvent("promise_withdrawn")
	SilenceConfirmed      = defineEvent("silence_confirmed")
	PromiseShortened      = defineEvent("promise_shortened")
	FollowerSuspended     = defineEvent("follower_suspended")
	LeaderResigned        = defineEvent("leader_resigned")
	SlownessDetected      = defineEvent("slowness_detected")
	CoordinatorSuspected  = defineEvent("coordinator_suspected")
	SlownessEnded         = defineEvent("slowness_ended")
	SlowLinkDetected      = defineEvent("slow_link_detected")
	JitterDetected        = defineEvent("jitter_detected")
	SlowDiskDetected      = defineEvent("slow_disk_detected")
	SnapshotSent          = defineEvent("snapshot_sent")
	SnapshotInstalled     = defineEvent("snapshot_installed")
	MembershipChanged     = defineEvent("membership_changed")
	ReplicaRemoved        = defineEvent("replica_removed")
	DataQuarantined       = defineEvent("data_quarantined")
	RollbackDetected      = defineEvent("rollback_detected")
	LogTruncated          = defineEvent("log_truncated")
	CheckpointSuperseded  = defineEvent("checkpoint_superseded")
	LogSynced             = defineEvent("log_synced")
	DirectAcknowledgement = defineEvent("direct_acknowledgement")
	// LateFollowerAcknowledgement counts what a leader sends at once, because the follower in the caller's zone lags.
	LateFollowerAcknowledgement = defineEvent("late_follower_acknowledgement")
	EntryProposed               = defineEvent("entry_proposed")
	// CallSent counts the Prepares and reads that a coordinator sends, and CallBytes their
	// writes and the responses to them.
	CallSent          = defineEvent("call_sent")
	CallBytes         = defineEvent("call_bytes")
	ShardMergeChanged = defineEvent("shard_merge_changed")
	FrameSent         = defineEvent("frame_sent")
)

// Events of lagging replicas. SnapshotInstalled follows once the rows have arrived too.
var (
	SnapshotStateInstalled = defineEvent("snapshot_state_installed")
	SnapshotBlockReused    = defineEvent("snapshot_block_reused")
	SnapshotByteReceived   = defineEvent("snapshot_byte_received")
	SnapshotChunkPaced     = defineEvent("snapshot_chunk_paced")
	CatchUpPaced           = defineEvent("catch_up_paced")
)

// Events of the steady periods, in which replication bypasses the Raft library.
var (
	SteadyPeriodFilled        = defineEvent("steady_period_filled")
	SteadyLeaderInterrupted   = defineEvent("steady_leader_interrupted")
	SteadyFollowerInterrupted = defineEvent("steady_follower_interrupted")
	SteadyEntrySyncedLate     = defineEvent("steady_entry_synced_late")
)

// Events of the verification of replicas and routes.
var (
	GroupVerified  = defineEvent("group_verified")
	RowVerified    = defineEvent("row_verified")
	DigestDiffered = defineEvent("digest_differed")
	RowRepaired    = defineEvent("row_repaired")
	RouteDiffered  = defineEvent("route_differed")
	RouteRepaired  = defineEvent("route_repaired")
)

// Events of the store.
var (
	CollectionFinished    = defineEvent("garbage_collection_finished")
	VersionCollected      = defineEvent("version_collected")
	RequestPreloaded      = defineEvent("request_preloaded")
	WriteRejectedDiskFull = defineEvent("write_refused_disk_full")
	WriteDelayed          = defineEvent("write_delayed_by_backlog")
	TableRepaired         = defineEvent("table_repaired")
	StoreRowsLost         = defineEvent("store_rows_lost")
	ReadExpired           = defineEvent("read_expired")
)

// Events of the change feed.
var (
	ChangeByteRead    = defineEvent("change_byte_read")
	ChangeDelivered   = defineEvent("change_delivered")
	ChangeFeedOpened  = defineEvent("change_feed_opened")
	ChangeFeedExpired = defineEvent("change_feed_expired")
	ChangeFeedStalled = defineEvent("change_feed_stalled")
)

// Events of expiry rules and span deletions.
var (
	RowExpired          = defineEvent("row_expired")
	SpanRowDeleted      = defineEvent("span_row_deleted")
	ExpiryPageRead      = defineEvent("expiry_page_read")
	DeletionSkippedLock = defineEvent("deletion_skipped_lock")
	DeletedSpanSkipped  = defineEvent("deleted_span_skipped")
	DeletionPostponed   = defineEvent("deletion_postponed")
)

// Events of handovers.
var (
	HandoverFrozen    = defineEvent("handover_frozen")
	HandoverAccepted  = defineEvent("handover_accepted")
	HandoverCancelled = defineEvent("handover_cancelled")
	HandoverWithdrawn = defineEvent("handover_withdrawn")
	RangeMerged       = defineEvent("range_merged")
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
