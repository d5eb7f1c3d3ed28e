package control

import "testing"

func TestLogIsRetiredOncePerCycleWhicheverPeriodsARunSees(t *testing.T) {
	const cycleCount, firstPeriod = 5, 1000
	for _, step := range []uint64{1, 2, 3, roundsPerRetirement} {
		retirementCount := 0
		for period := uint64(firstPeriod); period < firstPeriod+cycleCount*roundsPerRetirement; period += step {
			if startsRetirement(period, period+step, 7) {
				retirementCount++
			}
		}
		if retirementCount != cycleCount {
			t.Errorf("step=%d: retirement_count=%d, expected %d", step, retirementCount, cycleCount)
		}
	}
}
