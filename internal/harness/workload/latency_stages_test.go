package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

func TestLatencyStagesSeparateTheSlowestTransfersFromTheMedian(t *testing.T) {
	r := newRecorder(time.Second)
	recordTransfers := func(count int, sample transferSample, stage tracing.Stage, microseconds uint32) {
		sample.stageMicroseconds = make([]uint32, tracing.StageCount)
		sample.stageMicroseconds[stage] = microseconds
		for range count {
			r.recordTransfer(sample)
		}
	}
	recordTransfers(980, transferSample{outcome: outcomeCommitted, actualStart: time.Millisecond, end: 3 * time.Millisecond}, tracing.Network, 2000)
	recordTransfers(19, transferSample{outcome: outcomeCommitted, retryCount: 1, end: 30 * time.Millisecond}, tracing.LeaderSync, 10_000)
	recordTransfers(1, transferSample{outcome: outcomeFailed}, tracing.Network, 0)
	expected := []LatencyStage{
		{Stage: "network", P50MS: 2},
		{Stage: "leader_sync", P99MS: 10, SlowestPercentMS: 9},
		{Stage: "generator", P50MS: 1},
		{Stage: "retries", P99MS: 20, SlowestPercentMS: 18},
		{Stage: "failed", SlowestPercentMS: 100},
	}
	if actual := r.stages.listStages(); !slices.Equal(actual, expected) {
		t.Fatalf("stages=%+v, expected %+v", actual, expected)
	}
}
