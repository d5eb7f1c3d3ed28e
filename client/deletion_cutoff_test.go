package client

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCutoffFollowsTheStartOfTheCallOrIsKnownToBeUncertain(t *testing.T) {
	const waitTime = 5 * time.Second
	for name, test := range map[string]struct {
		firstRequestDelay, responseDelay time.Duration
		// clockChange is what cluster time gains or loses just before the end of the wait.
		clockChange time.Duration
	}{
		"no delay":                       {},
		"slow responses":                 {responseDelay: 2 * time.Second},
		"paused node":                    {firstRequestDelay: waitTime},
		"step during the pause":          {firstRequestDelay: waitTime, clockChange: time.Minute},
		"clock step":                     {clockChange: time.Minute},
		"clock that stood in the outage": {clockChange: -waitTime},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				startedAt, requestDelay := time.Now(), test.firstRequestDelay
				time.Sleep(waitTime - requestDelay)
				steadySince := startedAt.Add(-time.Hour)
				if test.clockChange != 0 {
					steadySince = startedAt.Add(waitTime)
				}
				estimate, err := estimateCutoff(startedAt, func() (*parakvv1.GetClusterResponse, error) {
					time.Sleep(requestDelay)
					requestDelay = 0
					defer time.Sleep(test.responseDelay)
					reading, err := MakeTimestamp(time.Now().Add(test.clockChange))
					return &parakvv1.GetClusterResponse{ClusterTime: uint64(reading), SteadyClockMicroseconds: uint64(time.Since(steadySince).Microseconds())}, err
				})
				testcheck.RequireNoError(t, err)
				delay, isUncertain := estimate.cutoff.Sub(startedAt), estimate.unmeasuredTime > maxUnmeasuredTime
				requireEqual(t, "is_uncertain", isUncertain, test.clockChange != 0)
				if delay < 0 || (delay > 2*cutoffMargin && !isUncertain) {
					t.Errorf("cutoff_delay=%v, expected 0 to %v", delay, 2*cutoffMargin)
				}
			})
		})
	}
}
