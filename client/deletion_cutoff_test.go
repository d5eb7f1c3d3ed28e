package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// snapshotTiming has the times from a request to its snapshot, and from there to the response.
type snapshotTiming struct{ requestDelay, responseDelay time.Duration }

// Whatever the delays and the clocks, a cutoff is a reading of cluster time from within maxCutoffDelay after the start, or a
// requested one that precedes such a reading. The call fails only if no snapshot is timely.
func TestCutoffFollowsTheStartOfTheCallOrIsRefused(t *testing.T) {
	timings := []snapshotTiming{
		{}, {responseDelay: 700 * time.Millisecond}, {requestDelay: time.Second}, {requestDelay: 1500 * time.Millisecond},
		{responseDelay: 2 * time.Second}, {requestDelay: 40 * time.Second}, {requestDelay: 100 * time.Second},
	}
	// Each function returns the cluster time that has passed in the elapsed time.
	clocks := map[string]func(elapsed time.Duration) time.Duration{
		"steady":   func(elapsed time.Duration) time.Duration { return elapsed },
		"slow":     func(elapsed time.Duration) time.Duration { return elapsed * 98 / 100 },
		"standing": func(time.Duration) time.Duration { return 0 },
		"stepping": func(elapsed time.Duration) time.Duration {
			return elapsed + min(elapsed/(1400*time.Millisecond), 1)*time.Minute
		},
	}
	for name, getClusterDuration := range clocks {
		for _, prefixTiming := range timings {
			for _, clusterTiming := range timings {
				for _, requestedOffset := range []time.Duration{0, -time.Second, 30 * time.Second} {
					runInVirtualTime(t, func(t *testing.T) {
						startedAt := time.Now()
						makeTimestamp := func(offset time.Duration) Timestamp {
							timestamp, err := MakeTimestamp(startedAt.Add(offset))
							testcheck.RequireNoError(t, err)
							return timestamp
						}
						var requested Timestamp
						lowest, highest := makeTimestamp(0)+1, makeTimestamp(getClusterDuration(maxCutoffDelay))+1
						if requestedOffset != 0 {
							requested = makeTimestamp(requestedOffset)
							lowest, highest = min(lowest, requested), min(highest, requested)
						}
						readClock := func() Timestamp { return makeTimestamp(getClusterDuration(time.Since(startedAt))) }
						cutoff, err := newCutoffSource(requested, readClock, prefixTiming, clusterTiming).chooseCutoff(t.Context(), requested, 0, startedAt, true)
						delay := min(prefixTiming.requestDelay+prefixTiming.responseDelay, clusterTiming.requestDelay+clusterTiming.responseDelay)
						isRefusalExpected := delay > maxCutoffDelay && requestedOffset >= 0
						if errors.Is(err, ErrUnavailable) != isRefusalExpected || (!isRefusalExpected && (cutoff < lowest || cutoff > highest)) {
							t.Errorf("clock=%s prefix=%v cluster=%v requested_offset=%v: cutoff=%d error=%v, expected %d to %d and is_refused=%t",
								name, prefixTiming, clusterTiming, requestedOffset, cutoff, err, lowest, highest, isRefusalExpected)
						}
					})
				}
			}
		}
	}
}

func newCutoffSource(requested Timestamp, readClock func() Timestamp, prefixTiming, clusterTiming snapshotTiming) cutoffSource {
	openSnapshot := func(ctx context.Context, timing snapshotTiming) (Timestamp, error) {
		if err := sleepFor(ctx, timing.requestDelay); err != nil {
			return 0, err
		}
		timestamp := readClock()
		return timestamp, sleepFor(ctx, timing.responseDelay)
	}
	return cutoffSource{
		resolveInPrefix: func(ctx context.Context) (Timestamp, error) {
			timestamp, err := openSnapshot(ctx, prefixTiming)
			if requested != 0 {
				return min(timestamp+1, requested), err
			}
			return timestamp + 1, err
		},
		openClusterSnapshot: func(ctx context.Context) (*Snapshot, error) {
			timestamp, err := openSnapshot(ctx, clusterTiming)
			return &Snapshot{timestamp: timestamp}, err
		},
	}
}

func TestCutoffOfAnEarlierCallOutlastsAnOutageWhileClusterTimeLeads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		readClock := func() Timestamp {
			timestamp, err := MakeTimestamp(time.Now().Add(time.Hour))
			testcheck.RequireNoError(t, err)
			return timestamp
		}
		counted, outage := readClock(), snapshotTiming{requestDelay: time.Minute}
		source := newCutoffSource(counted, readClock, outage, outage)
		cutoff, err := source.chooseCutoff(t.Context(), counted, counted, time.Now(), true)
		testcheck.RequireNoError(t, err)
		requireEqual(t, "cutoff", cutoff, counted)
		requireErrorIs(t, dropValue(source.chooseCutoff(t.Context(), counted, counted-1, time.Now(), true)), ErrUnavailable)
	})
}
