package workload

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

func makeSample(result outcome, intendedStart, latency time.Duration) transferSample {
	end := intendedStart + latency
	return transferSample{outcome: result, intendedStart: intendedStart, actualStart: intendedStart, commitStart: end - time.Millisecond, end: end}
}

func makeReport(t *testing.T, r *recorder) *Report {
	t.Helper()
	report := &Report{Config: Config{IncludeHistograms: true}}
	if err := report.addMeasurements(r, loadUsage{duration: time.Second, nodes: newUsageMeter(nil, nil)}); err != nil {
		t.Fatal(err)
	}
	return report
}

func checkMilliseconds(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected/100 {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}

func TestFailuresCountAsTimeoutsAndRejectionsAreLeftOut(t *testing.T) {
	r := newRecorder(5 * time.Second)
	for range 98 {
		r.recordTransfer(makeSample(outcomeCommitted, 0, 2*time.Millisecond))
		r.recordTransfer(makeSample(outcomeInsufficientFunds, 0, time.Microsecond))
		r.recordTransfer(makeSample(outcomeDuplicate, 0, time.Microsecond))
		r.recordTransfer(makeSample(outcomeCommitted, -time.Second, time.Microsecond))
	}
	r.recordTransfer(makeSample(outcomeFailed, 0, time.Microsecond))
	r.recordTransfer(makeSample(outcomeAmbiguous, 0, time.Microsecond))
	r.recordTransfer(makeSample(outcomeAmbiguous, -time.Second, time.Microsecond))
	report := makeReport(t, r)
	if report.WarmupAmbiguousCount != 1 {
		t.Errorf("warmup_ambiguous_count=%d, expected 1", report.WarmupAmbiguousCount)
	}
	if expected := (OutcomeCounts{CommittedCount: 98, RejectedCount: 196, FailedCount: 1, AmbiguousCount: 1}); report.OutcomeCounts != expected {
		t.Errorf("counts %+v, expected %+v", report.OutcomeCounts, expected)
	}
	checkMilliseconds(t, "transfer_p50_ms", report.TransferP50MS, 2)
	checkMilliseconds(t, "transfer_p99_ms", report.TransferP99MS, 5000)
	checkMilliseconds(t, "commit_p99_ms", report.CommitP99MS, 1)

	decoded, err := hdrhistogram.Decode([]byte(report.Histograms["transfer"]))
	if err != nil || !decoded.Equals(r.latencies[latencyTransfer].Histogram) {
		t.Errorf("the decoded transfer histogram differs from the recorded one, error %v", err)
	}
}

func TestWorstWindowFindsStallAcrossWindowBoundary(t *testing.T) {
	r := newRecorder(time.Second)
	for second := range time.Duration(60) {
		for index := range 100 {
			latency := time.Millisecond
			if (second == 9 || second == 10) && index < 8 {
				latency = 300 * time.Millisecond
			}
			r.recordTransfer(makeSample(outcomeCommitted, second*time.Second, latency))
		}
	}
	report := makeReport(t, r)
	checkMilliseconds(t, "transfer_p99_ms", report.TransferP99MS, 1)
	checkMilliseconds(t, "worst_10s_transfer_p99_ms", report.Worst10sTransferP99MS, 300)
}

func TestArrivalsArePoissonAndNeverEarly(t *testing.T) {
	const rate = 62_500
	const duration = sampleCount * time.Second / rate
	// Arrivals begin at a negative offset, as in a warm-up.
	origin := time.Now().Add(duration)
	var starts []time.Duration
	var mutex sync.Mutex
	err := newArrivalSchedule(rate, 1, origin, func(offset time.Duration) bool { return offset >= duration }).dispatchArrivals(t.Context(), func(intendedStart time.Duration) {
		if now := time.Since(origin); now < intendedStart {
			t.Errorf("an arrival started at %s, before intended_start=%s", now, intendedStart)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if intendedStart >= 0 {
			starts = append(starts, intendedStart)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(starts)
	longIntervalCount := 0
	for index, start := range starts[1:] {
		if start-starts[index] >= time.Second/rate {
			longIntervalCount++
		}
	}
	checkShare(t, "arrivals", len(starts), 1)
	checkShare(t, "intervals above the mean", longIntervalCount, 1/math.E)
}

// BenchmarkArrivalLag measures the time from an intended start to its worker.
func BenchmarkArrivalLag(b *testing.B) {
	for _, rate := range []float64{200, 100_000, 250_000} {
		b.Run(fmt.Sprintf("rate=%.0f", rate), func(b *testing.B) {
			const duration = 3 * time.Second
			lags := make([]time.Duration, 0, int(2*rate*duration.Seconds()))
			origin, initialCPUTime := time.Now(), ReadOwnCPUTime()
			var mutex sync.Mutex
			workers := newWorkerPool(workerPolicy[time.Duration]{maxWorkerCount: math.MaxInt, run: func(intendedStart time.Duration) {
				lag := time.Since(origin) - intendedStart
				mutex.Lock()
				defer mutex.Unlock()
				lags = append(lags, lag)
			}})
			isOver := func(offset time.Duration) bool { return offset >= duration }
			if err := newArrivalSchedule(rate, 1, origin, isOver).dispatchArrivals(context.Background(), workers.startJob); err != nil {
				b.Fatal(err)
			}
			workers.drainJobs()
			b.ReportMetric(float64(ReadOwnCPUTime()-initialCPUTime)/1000/float64(len(lags)), "cpu-µs/arrival")
			slices.Sort(lags)
			b.ReportMetric(float64(lags[len(lags)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(lags[len(lags)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func TestRejectionsAreMeasuredTogetherAndByKind(t *testing.T) {
	r := newRecorder(5 * time.Second)
	repeat := makeSample(outcomeDuplicate, 0, 9*time.Millisecond)
	repeat.isRepeat = true
	r.recordTransfer(repeat)
	r.recordTransfer(makeSample(outcomeInsufficientFunds, 0, 3*time.Millisecond))
	r.recordTransfer(makeSample(outcomeDuplicate, 0, 5*time.Millisecond))
	r.recordTransfer(makeSample(outcomeCommitted, 0, time.Second))
	report := makeReport(t, r)
	checkMilliseconds(t, "rejection_p50_ms", report.RejectionP50MS, 5)
	checkMilliseconds(t, "rejection_p99_ms", report.RejectionP99MS, 9)
	checkMilliseconds(t, "decline_p99_ms", report.DeclineP99MS, 3)
	checkMilliseconds(t, "duplicate_p99_ms", report.DuplicateP99MS, 5)
	checkMilliseconds(t, "repeat_p50_ms", report.RepeatP50MS, 9)
}
