package client

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestRoundTripAboveSilenceTimeoutIsNotSilence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const silenceTimeout = 2 * time.Second
		cluster := startFakeCluster(t, "a")
		cluster.nodes[0].delayNanoseconds.Store(int64(silenceTimeout * 3 / 2))
		db := cluster.connect(t, Config{SilenceTimeout: silenceTimeout})
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
	})
}

func TestOnlyAFasterResponseChangesTheMinimumRoundTrip(t *testing.T) {
	meter := roundTripMeter{minimum: time.Second}
	meter.observeLatency(time.Minute)
	meter.pingSentAt = time.Now()
	meter.observeFrame(true)
	requireEqual(t, "minimum", meter.minimum, time.Second)
	meter.observeLatency(time.Millisecond)
	requireEqual(t, "minimum after a fast response", meter.minimum, time.Millisecond)
}

func TestTwoFastPingsOfAnUnusedConnectionLowerTheMinimumRoundTrip(t *testing.T) {
	c := &connection{roundTripMeter: roundTripMeter{minimum: time.Hour, previousSample: time.Hour}}
	for _, isLower := range []bool{false, true} {
		c.roundTripMeter.pingSentAt = time.Now()
		c.roundTripMeter.observeFrame(c.lastRequestID.Load() > 0)
		requireEqual(t, "minimum is lower", c.getMinRoundTrip() < time.Hour, isLower)
	}
}

func TestPingsAfterARequestKeepTheMinimumRoundTrip(t *testing.T) {
	c := &connection{roundTripMeter: roundTripMeter{minimum: time.Hour, pingSentAt: time.Now()}}
	c.lastRequestID.Add(1)
	c.roundTripMeter.observeFrame(c.lastRequestID.Load() > 0)
	requireEqual(t, "minimum", c.getMinRoundTrip(), time.Hour)
}
