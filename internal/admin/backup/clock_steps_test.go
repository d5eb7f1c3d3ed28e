package backup

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestSmallClockStepAddsNoAge(t *testing.T) {
	const offset = 2 * time.Second
	source := startCluster(t, servertest.Options{ToleratesStalls: true})
	for _, endpoint := range source.Client.Endpoints {
		connection, err := source.Pool.GetConnection(endpoint)
		testcheck.RequireNoError(t, err)
		_, err = parakvv1.NewAdminClient(connection).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: offset.Microseconds()})
		testcheck.RequireNoError(t, err)
	}
	var discount time.Duration
	for deadline := time.Now().Add(hangTimeout); discount < offset/2; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("discount=%v, expected about offset=%v", discount, offset)
		}
		reading, err := TakeReading(t.Context(), source.Cluster)
		testcheck.RequireNoError(t, err)
		discount = reading.StartedAt.ToTime().Sub(reading.AddClockSteps(nil).DiscountCorrections(reading.StartedAt, time.Hour).ToTime())
	}
}

// Each cluster is restored from a backup of the previous one, and the last gets the rule of the first.
func TestRowIsNoOlderAfterAChainOfRestores(t *testing.T) {
	const delay = 7 * 24 * time.Hour
	rule := directory.ExpiryRule{Prefix: "idempotency/", Age: 24 * time.Hour}
	withRule := &Configuration{ExpiryRules: []ExpiryRule{{Prefix: []byte(rule.Prefix), AgeMicroseconds: rule.Age.Microseconds()}}}
	for name, configuration := range map[string]*Configuration{"with the rule": withRule, "without rules": {}} {
		configuration.Settings = &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(time.Hour.Microseconds()))}
		committedAt := hlc.Timestamp(0).Add(1000 * time.Hour)
		current, now := &directory.Directory{}, committedAt
		for range 3 {
			now = now.Add(5 * time.Hour)
			step := current.GetRestoreStep()
			steps := &ClockSteps{Restore: clockStep{End: client.Timestamp(step.End), DurationMicroseconds: step.Duration.Microseconds()}}
			ageTimestamp := steps.ComputeAgeTimestamp(client.Timestamp(now), configuration)
			now = now.Add(delay)
			current, _ = (&directory.Directory{}).SetRestore(7, true, 0)
			current, _ = current.SetRestore(7, false, now)
			current.SetRestoredAgeTime(hlc.Timestamp(ageTimestamp))
		}
		if remaining := committedAt.Sub(current.GetExpiryCutoff(rule, now, hlc.Step{})); (remaining - 9*time.Hour).Abs() > time.Millisecond {
			t.Errorf("%s: the row has remaining_time=%v, expected 9h", name, remaining)
		}
	}
}

func TestDriftAndSmallStepsAddUpAndACorrectionCountsOnce(t *testing.T) {
	const correction, drift, smallStep = time.Minute, 5 * time.Second, 2 * time.Second
	now := hlc.Timestamp(0).Add(1000 * time.Hour)
	makeStep := func(age, duration time.Duration) clockStep {
		return clockStep{End: client.Timestamp(now.Add(-age)), DurationMicroseconds: duration.Microseconds()}
	}
	steps := &ClockSteps{
		Corrections: []clockStep{makeStep(time.Second, correction+drift)},
		History:     []clockStep{makeStep(10*time.Minute, correction), makeStep(time.Minute, smallStep)},
	}
	if discount := now.Sub(hlc.Timestamp(steps.DiscountCorrections(client.Timestamp(now), time.Hour))); discount != correction+drift+smallStep {
		t.Fatalf("discount=%v, expected %v", discount, correction+drift+smallStep)
	}
}
