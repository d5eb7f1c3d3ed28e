package client

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCutoffFollowsTheStartOfTheCallDespiteDelays(t *testing.T) {
	for name, test := range map[string]struct{ firstRequestDelay, responseDelay time.Duration }{
		"no delay":       {},
		"slow responses": {responseDelay: 2 * time.Second},
		"paused node":    {firstRequestDelay: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				startedAt, requestDelay := time.Now(), test.firstRequestDelay
				time.Sleep(time.Second)
				cutoff, err := estimateCutoff(startedAt, func() (Timestamp, error) {
					time.Sleep(requestDelay)
					requestDelay = 0
					defer time.Sleep(test.responseDelay)
					return MakeTimestamp(time.Now())
				})
				testcheck.RequireNoError(t, err)
				requireEqual(t, "cutoff_delay", cutoff.ToTime().Sub(startedAt), maxCutoffDelay)
			})
		})
	}
}
