package chaos

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// newTestRun has the prefix "aaaa" on the first three nodes, and "bbbb" on the other three.
func newTestRun() *run {
	r := &run{recorder: newRecorder(), config: GetDefaultConfig(), partitions: []partition{{prefix: "aaaa"}, {prefix: "bbbb"}}}
	for index := range 6 {
		node, p := localcluster.Node{Number: index + 1}, &r.partitions[index/3]
		r.nodes, p.replicas = append(r.nodes, node), append(p.replicas, member{Node: node})
	}
	return r
}

func requireViolationIf(t *testing.T, r *run, isExpected bool, text string) {
	t.Helper()
	if isExpected {
		requireViolation(t, r.recorder, text)
	} else if r.violationCount > 0 {
		t.Errorf("violations=%q, expected none", r.violations)
	}
	r.violationCount, r.violations = 0, nil
}

func TestOnlyALostMajorityExcusesAmbiguityAndFailures(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault                              func(*run)
		isAmbiguityViolation, isFailureViolation bool
	}{
		"no fault":         {func(*run) {}, true, true},
		"minorities":       {func(r *run) { r.markNodesFaulty(r.nodes[0], r.nodes[3]) }, true, true},
		"another majority": {func(r *run) { r.markNodesFaulty(r.nodes[3:5]...) }, true, false},
		"overload":         {(*run).beginExcusedPeriod, true, false},
		"ended overload":   {func(r *run) { r.beginExcusedPeriod(); r.endExcusedPeriods() }, true, true},
		"own majority":     {func(r *run) { r.markNodesFaulty(r.nodes[0]); r.markNodesFaulty(r.nodes[1]) }, false, false},
		"healed majority":  {func(r *run) { r.markNodesFaulty(r.nodes...); r.markNodesHealthy() }, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newTestRun()
				test.injectFault(r)
				time.Sleep(time.Second)
				a := r.beginAttempt()
				a.Operations = []history.Operation{{Type: history.OperationPut, Key: "aaaa/key", Value: "value"}}
				r.endAttempt(a, client.CommitResult{}, &client.AmbiguousCommitError{})
				r.checkHistory(time.Hour)
				requireViolationIf(t, r, test.isAmbiguityViolation, string(history.KindAmbiguity))

				r.loads = []*load{{recorder: r.recorder}}
				r.loads[0].addStall(stall{interval: interval{a.Invoked, a.Completed}, failure: errors.New("no response")})
				r.checkAvailability()
				requireViolationIf(t, r, test.isFailureViolation, "failed_count=1")
			})
		})
	}
}

func TestReadStallAboveOneSecondFailsTheCoordinatorCrash(t *testing.T) {
	for _, stallTime := range []time.Duration{time.Second, 1001 * time.Millisecond} {
		r := newTestRun()
		r.loads = []*load{{recorder: r.recorder}}
		r.loads[0].addStall(stall{interval: interval{0, stallTime}, class: classRead})
		r.checkReadStalls()
		requireViolationIf(t, r, stallTime > time.Second, "max_read_stall")
	}
}

func TestCollapseUnderOverloadIsAViolation(t *testing.T) {
	for _, committedPerSecond := range []float64{499, 500} {
		r := newTestRun()
		r.checkOverload(&workload.Report{CommittedPerSecond: committedPerSecond}, 1000, time.Second)
		requireViolationIf(t, r, committedPerSecond < 500, "committed_per_second=499")
	}
}
