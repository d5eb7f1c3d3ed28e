package directory

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestHistoryHoldLowersTheHorizonUntilItExpiresOrIsReleased(t *testing.T) {
	start := hlc.Timestamp(0).Add(100 * time.Hour)
	initial := &Directory{Settings: Settings{HistoryRetention: time.Hour}}
	hold := HistoryHold{ID: 7, Timestamp: start, ExpiresAt: start.Add(5 * time.Hour)}
	held, failure := initial.ReplaceHistoryHold(hold, start, hlc.Step{})
	if failure != nil {
		t.Fatal(failure)
	}
	released, _ := held.ReplaceHistoryHold(HistoryHold{ID: 7}, start, hlc.Step{})
	for _, test := range []struct {
		name          string
		directory     *Directory
		now, expected time.Duration
	}{
		{"predecessor", initial, 3 * time.Hour, 2 * time.Hour},
		{"within retention", held, 0, -time.Hour},
		{"past retention", held, 3 * time.Hour, 0},
		{"expired", held, 5 * time.Hour, 4 * time.Hour},
		{"released", released, 3 * time.Hour, 2 * time.Hour},
	} {
		if horizon := test.directory.GetHistoryHorizon(start.Add(test.now), hlc.Step{}).Sub(start); horizon != test.expected {
			t.Errorf("%s: horizon=%v, expected %v", test.name, horizon, test.expected)
		}
	}
	hold.ExpiresAt = start.Add(10 * time.Hour)
	if _, failure := held.ReplaceHistoryHold(hold, start.Add(4*time.Hour), hlc.Step{}); failure != nil {
		t.Errorf("renewal before the expiry: %v", failure)
	}
	if _, failure := held.ReplaceHistoryHold(hold, start.Add(6*time.Hour), hlc.Step{}); failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED {
		t.Errorf("renewal after the expiry: failure=%v, expected HISTORY_EXPIRED", failure)
	}
}

func TestHistoryHoldsAreLimited(t *testing.T) {
	d := &Directory{}
	for id := range uint64(maxHistoryHoldCount + 1) {
		var failure *parakvv1.Error
		if d, failure = d.ReplaceHistoryHold(HistoryHold{ID: id, Timestamp: 1, ExpiresAt: 2}, 1, hlc.Step{}); (failure != nil) != (id == maxHistoryHoldCount) {
			t.Fatalf("hold_id=%d: failure=%v", id, failure)
		}
	}
}

func TestRestoreExcludesOtherRestoresAndCannotCloseTheClusterAgain(t *testing.T) {
	d := &Directory{}
	for index, step := range []struct {
		restoreID, expectedID uint64
		isClosed, isRejected  bool
	}{
		{restoreID: 1, isClosed: true, expectedID: 1},
		{restoreID: 1, isClosed: true, expectedID: 1},
		{restoreID: 2, isClosed: true, isRejected: true, expectedID: 1},
		{restoreID: 2, isRejected: true, expectedID: 1},
		{restoreID: 1},
		{restoreID: 1},
		{restoreID: 1, isClosed: true, isRejected: true},
	} {
		next, failure := d.SetRestore(step.restoreID, step.isClosed, hlc.Timestamp(index))
		if failure == nil {
			d = next
		}
		if (failure != nil) != step.isRejected || d.Maintenance.RestoreID != step.expectedID {
			t.Errorf("step %d: failure=%v restore_id=%d, expected %+v", index, failure, d.Maintenance.RestoreID, step)
		}
	}
}
