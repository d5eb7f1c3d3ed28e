package simulation

import "testing"

func TestRestoreSeedsKeepTheStateOfTheBackup(t *testing.T) {
	const stride = 3
	trace := openTrace(t)
	runSeeds(stride, func(seed uint64) {
		if _, err := RunRestore(seed, trace); err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
	})
}
