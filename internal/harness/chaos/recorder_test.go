package chaos

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func requireViolation(t *testing.T, r *recorder, expected string) {
	t.Helper()
	if r.violationCount == 0 || !strings.Contains(strings.Join(r.violations, "\n"), expected) {
		t.Errorf("violation_count=%d and violations=%q, expected one with %q", r.violationCount, r.violations, expected)
	}
}

// A write outside the recorder has the effect of the defect that each case names.
func TestFinalReadExposesWrongState(t *testing.T) {
	db, err := client.Connect(t.Context(), client.Config{Endpoints: servertest.StartCluster(t, servertest.Options{}).Endpoints})
	testcheck.RequireNoError(t, err)
	defer db.Close()
	for name, makeDefect := range map[string]func(key []byte) client.Operation{
		"add applied twice":       func(key []byte) client.Operation { return client.Add(key, 1) },
		"acknowledged write lost": client.Delete,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRecorder()
			checkStore := func() {
				testcheck.RequireNoError(t, r.readFinalState(t.Context(), clientSet{db}))
				r.checkHistory(time.Hour)
			}
			_, err := r.commitBatch(t.Context(), db, []history.Operation{{Type: history.OperationAdd, Key: name, Delta: 1, CreateIfAbsent: true}})
			testcheck.RequireNoError(t, err)
			if checkStore(); r.violationCount != 0 {
				t.Fatalf("violations=%q before the defect", r.violations)
			}
			_, err = db.CommitBatch(t.Context(), makeDefect([]byte(name)))
			testcheck.RequireNoError(t, err)
			checkStore()
			requireViolation(t, r, name)
		})
	}
}

func TestPermanentErrorIsAViolation(t *testing.T) {
	r := newRecorder()
	for _, err := range []error{client.ErrUnavailable, client.ErrConflict, context.Canceled, client.ErrHistoryExpired} {
		r.endAttempt(r.beginAttempt(), client.CommitResult{}, err)
	}
	if requireViolation(t, r, client.ErrHistoryExpired.Error()); r.violationCount != 1 {
		t.Errorf("violations=%q, expected only one", r.violations)
	}
}

func TestStallRunsFromTheIntendedStartAndFailureIsAViolation(t *testing.T) {
	l := &load{recorder: newRecorder()}
	l.origin = l.origin.Add(-time.Second)
	_ = l.measureRequest(t.Context(), 0, classRead, func(context.Context) error { return client.ErrConditionFailed })
	boundary := l.readClock()
	_ = l.measureRequest(t.Context(), boundary+1, classTransfer, func(context.Context) error { return errors.New("no response") })
	if summary := l.requireService(interval{0, boundary}); summary.maxRead < time.Second || summary.servedCount != 1 || l.violationCount != 0 {
		t.Errorf("summary=%+v and violations=%q, expected one served read of at least 1s", summary, l.violations)
	}
	l.requireService(interval{boundary, unboundedEnd})
	requireViolation(t, l.recorder, "failed_count=1")
}
