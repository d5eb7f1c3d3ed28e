package metrics

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestStripesSumToTheHistogramOfThePrometheusLibrary(t *testing.T) {
	const sampleCount = 10_000
	set, random := New(), rand.New(rand.NewPCG(1, 1))
	reference := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "reference", Buckets: boundSeconds})
	for index := range sampleCount {
		stripe, duration := set.GetLoopStripe(index), time.Duration(random.Int64N(1<<random.IntN(27)))*time.Microsecond+time.Nanosecond
		stripe.Count(TransactionCommitted)
		stripe.Observe(StageCommit, duration)
		reference.Observe(duration.Seconds())
	}
	if count := set.GetLoopStripe(1).GetCount(TransactionCommitted); count != sampleCount {
		t.Errorf("event_count=%d, expected %d", count, sampleCount)
	}
	var actual, expected dto.Metric
	testcheck.RequireNoError(t, set.makeStageSample(StageCommit).Write(&actual))
	testcheck.RequireNoError(t, reference.Write(&expected))
	if actual.Histogram.GetSampleCount() != sampleCount || math.Abs(actual.Histogram.GetSampleSum()-expected.Histogram.GetSampleSum()) > 1e-3 {
		t.Errorf("histogram=%v, expected %v", actual.Histogram, expected.Histogram)
	}
	for index, bucket := range expected.Histogram.Bucket {
		if other := actual.Histogram.Bucket[index]; other.GetUpperBound() != bucket.GetUpperBound() || other.GetCumulativeCount() != bucket.GetCumulativeCount() {
			t.Errorf("bucket=%v, expected %v", other, bucket)
		}
	}
}
