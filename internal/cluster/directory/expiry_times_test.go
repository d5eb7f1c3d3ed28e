package directory

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeTimestampAtHour(hour int) hlc.Timestamp {
	return hlc.Timestamp(0).Add(time.Duration(hour) * time.Hour)
}

func TestTimeBeforeTheOpeningAddsNoAgeToRestoredRows(t *testing.T) {
	rule := ExpiryRule{Prefix: "idempotency/", Age: 24 * time.Hour}
	for _, c := range []struct{ ageHour, nowHour, expectedHour int }{
		{900, 1001, 877}, {900, 1023, 899}, {900, 1025, 1001},
		// An unknown age counts from the opening.
		{0, 1023, 0}, {0, 1025, 1001},
	} {
		closed, _ := (&Directory{}).SetRestore(7, true, 0)
		opened, _ := closed.SetRestore(7, false, makeTimestampAtHour(1000))
		opened.SetRestoredAgeTime(makeTimestampAtHour(c.ageHour))
		cutoff := opened.GetExpiryCutoff(rule, makeTimestampAtHour(c.nowHour), hlc.Step{})
		if cutoff.Sub(makeTimestampAtHour(c.expectedHour)).Abs() > time.Microsecond {
			t.Errorf("case=%+v has cutoff=%v", c, cutoff.Sub(0))
		}
		if closedAgain, _ := opened.SetRestore(8, true, 0); closedAgain.GetRestoredAgeTime() != 0 {
			t.Errorf("case=%+v: the next restore has the age time of the previous one", c)
		}
	}
}

// A node of v0.1.1 passes each stored rule to ExpiryRule.GetCutoff, and reads nothing else.
func TestCutoffOfTheEarlierReleaseKeepsRestoredRows(t *testing.T) {
	rule, committedAt := ExpiryRule{Prefix: "idempotency/", Age: 24 * time.Hour}, makeTimestampAtHour(900)
	for _, version := range []clusterversion.Version{clusterversion.Initial, clusterversion.Latest} {
		closed, _ := (&Directory{ActiveVersion: version}).SetRestore(7, true, 0)
		opened, _ := closed.SetRestore(7, false, makeTimestampAtHour(1000))
		opened.SetRestoredAgeTime(committedAt)
		for hour := 1001; hour < 1030; hour += 2 {
			now := makeTimestampAtHour(hour)
			isEarly := version == clusterversion.Initial && hour < 1024 && rule.GetCutoff(now, hlc.Step{}) > committedAt
			if failure := opened.CheckRestoredAges([]ExpiryRule{rule}, now, hlc.Step{}); (failure != nil) != isEarly {
				t.Errorf("cluster_version=%d hour=%d: failure=%v, expected is_refused=%t", version, hour, failure, isEarly)
			}
		}
	}
}

func TestRuleChangeTimesCountOnlyKnownAndEffectiveChanges(t *testing.T) {
	current := &Directory{}
	checkTimes := func(expectedLast, expectedPrevious hlc.Timestamp) {
		t.Helper()
		if last, previous := current.GetRuleChangeTimes(); last != expectedLast || previous != expectedPrevious {
			t.Errorf("last=%d previous=%d, expected %d and %d", last, previous, expectedLast, expectedPrevious)
		}
	}
	setAge := func(age time.Duration, now hlc.Timestamp) {
		next, _ := current.ReplaceExpiryRule(ExpiryRule{Prefix: "a", Age: age})
		testcheck.RequireNoError(t, next.RecordExpiryCommand(current, 0, now))
		current = next
	}
	setAge(time.Hour, 100)
	setAge(time.Minute, 200)
	setAge(time.Minute, 300)
	checkTimes(200, 100)
	// A node of v0.1.1 records only the command.
	current = current.MakeSuccessor()
	testcheck.RequireNoError(t, current.RecordCommand(ExpirySubject, 0))
	checkTimes(0, 0)
	setAge(time.Minute, 400)
	checkTimes(400, 0)
}
