package adminclient

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Usage accumulates the counters of nodes across their restarts, from the first
// status of each. The zero value is ready for use, by one goroutine at a time.
type Usage struct {
	CPUTime         time.Duration
	PeakMemoryBytes uint64
	EventCounts     map[string]uint64
	// previous holds the last status of each node that has responded.
	previous map[int]*parakvv1.GetNodeStatusResponse
}

// AddStatus adds what the node with the index used since its previous status.
func (u *Usage) AddStatus(index int, status *parakvv1.GetNodeStatusResponse) {
	if u.previous == nil {
		u.previous, u.EventCounts = map[int]*parakvv1.GetNodeStatusResponse{}, map[string]uint64{}
	}
	u.PeakMemoryBytes = max(u.PeakMemoryBytes, status.PeakResidentMemoryBytes)
	previous, found := u.previous[index]
	u.previous[index] = status
	if !found {
		return
	}
	hasRestarted := status.CpuMicroseconds < previous.CpuMicroseconds
	for event, count := range previous.EventCounts {
		hasRestarted = hasRestarted || status.EventCounts[event] < count
	}
	if hasRestarted {
		previous = nil
	}
	u.CPUTime += time.Duration(status.CpuMicroseconds-previous.GetCpuMicroseconds()) * time.Microsecond
	for event, count := range status.EventCounts {
		if increase := count - previous.GetEventCounts()[event]; increase > 0 {
			u.EventCounts[event] += increase
		}
	}
}
