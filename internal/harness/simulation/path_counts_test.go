package simulation

import (
	"maps"
	"slices"
	"testing"
)

// minPathCounts is how often the default seeds together must run each path, so that a
// change cannot stop testing one unnoticed. Each value is at most a tenth of the count in
// two ranges of 32 seeds. The package hazards covers the paths that are rarer than these.
var minPathCounts = map[string]uint64{
	"client.CONDITION_FAILURE_BELOW_MINIMUM":  50,
	"client.CONDITION_FAILURE_KEY_ABSENT":     20,
	"client.CONDITION_FAILURE_KEY_EXISTS":     50,
	"client.CONDITION_FAILURE_NOT_AN_INTEGER": 5,
	"client.CONDITION_FAILURE_OVERFLOW":       2,
	"client.CONDITION_FAILURE_VALUE_MISMATCH": 50,
	"client.ERROR_REASON_AMBIGUOUS":           5,
	"client.ERROR_REASON_CONDITION_FAILED":    200,
	"client.ERROR_REASON_CONFLICT":            50,
	"client.ERROR_REASON_HISTORY_EXPIRED":     20,
	"client.ERROR_REASON_OVERLOADED":          50,
	"client.ERROR_REASON_UNAVAILABLE":         500,
	"client.OUTCOME_ABORTED":                  100,
	"client.OUTCOME_COMMITTED":                50,
	"client.OUTCOME_EXPIRED":                  20,
	"client.abandoned":                        5,
	"client.ambiguous":                        50,
	"client.commit_inferred_from_read":        1,
	"client.committed":                        500,
	"client.linearized_key":                   500,
	"client.returned_balance":                 50,
	"client.read":                             500,
	"event.abort_found_committed":             2,
	"event.add_resolved_out_of_order":         50,
	"event.condition_failed":                  200,
	"event.condition_unconfirmed":             10,
	"event.direct_acknowledgement":            500,
	"event.rejection_fenced":                  20,
	"event.request_forwarded":                 100,
	"event.request_paused":                    20,
	"event.write_piece_sent":                  20,
	"event.read_remainder_sent":               20,
	"event.commit_piece_stored":               2,
	"event.outcome_requested":                 20,
	"event.timestamp_raised":                  20,
	"event.election_started":                  100,
	"event.garbage_collection_finished":       100,
	"event.handover_accepted":                 20,
	"event.handover_cancelled":                1,
	"event.handover_frozen":                   20,
	"event.handover_withdrawn":                1,
	"event.late_follower_acknowledgement":     20,
	"event.leader_elected":                    50,
	"event.lease_transfer_started":            10,
	"event.lock_wait":                         500,
	"event.log_truncated":                     200,
	"event.membership_changed":                50,
	"event.one_entry_commit":                  100,
	"event.prepare_split":                     2,
	"event.promise_withdrawn":                 50,
	"event.push_sent":                         100,
	"event.read_expired":                      5,
	"event.read_second_round":                 20,
	"event.record_cleaned_up":                 200,
	"event.recovery_aborted":                  2,
	"event.recovery_committed":                5,
	"event.recovery_no_record":                100,
	"event.recovery_query_sent":               20,
	"event.recovery_requested":                20,
	"event.recovery_resolution_sent":          50,
	"event.recovery_started":                  10,
	"event.replica_founded":                   20,
	"event.replica_removed":                   20,
	"event.request_held":                      100,
	"event.request_misrouted":                 100,
	"event.request_preloaded":                 500,
	"event.request_rerouted":                  100,
	"event.request_resent":                    100,
	"event.request_shed":                      50,
	"event.rollback_detected":                 1,
	"event.row_repaired":                      10,
	"event.row_verified":                      10_000,
	"event.snapshot_installed":                50,
	"event.snapshot_sent":                     50,
	"event.steady_entry_synced_late":          20,
	"event.steady_follower_interrupted":       200,
	"event.steady_leader_interrupted":         200,
	"event.steady_period_filled":              200,
	"event.transaction_aborted":               500,
	"event.transaction_ambiguous":             2,
	"event.transaction_committed":             500,
	"event.transaction_timed_out":             50,
	"event.transaction_wounded":               20,
	"event.version_collected":                 500,
	"event.write_expired":                     20,
	"event.write_fenced":                      5,
	"event.write_replayed":                    2,
}

func checkPathCounts(t *testing.T, counts map[string]uint64) {
	for _, name := range slices.Sorted(maps.Keys(minPathCounts)) {
		if counts[name] < minPathCounts[name] {
			t.Errorf("path=%s has count=%d in the default seeds, expected at least %d", name, counts[name], minPathCounts[name])
		}
	}
}
