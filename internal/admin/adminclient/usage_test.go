package adminclient

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestUsageAccumulatesAcrossNodeRestart(t *testing.T) {
	var usage Usage
	for _, sample := range [][2]uint64{{1000, 50}, {1500, 70}, {200, 5}, {300, 6}} {
		usage.AddStatus(0, &parakvv1.GetNodeStatusResponse{CpuMicroseconds: sample[0], EventCounts: map[string]uint64{"event": sample[1]}})
	}
	if usage.CPUTime != 800*time.Microsecond || usage.EventCounts["event"] != 26 {
		t.Errorf("cpu_time=%s and event_count=%d, expected 800µs and 26", usage.CPUTime, usage.EventCounts["event"])
	}
}
