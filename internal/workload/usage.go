package workload

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/adminclient"
)

// usageSampleInterval bounds the CPU time that is missed when a node is killed.
const usageSampleInterval = 2 * time.Second

// usageMeter accumulates the counters of the nodes across their restarts. One
// goroutine uses it at a time.
type usageMeter struct {
	admin     *adminclient.Pool
	addresses []string
	// previous holds the last status of each node that has answered.
	previous map[int]adminclient.NodeStatus

	cpuTime         time.Duration
	peakMemoryBytes uint64
	eventCounts     map[string]uint64
}

func newUsageMeter(admin *adminclient.Pool, addresses []string) *usageMeter {
	return &usageMeter{admin: admin, addresses: addresses, previous: map[int]adminclient.NodeStatus{}, eventCounts: map[string]uint64{}}
}

// sampleNodes adds what each node used since its previous answer.
func (m *usageMeter) sampleNodes(ctx context.Context) {
	for index, status := range m.admin.GetStatuses(ctx, m.addresses) {
		if status.Err == nil {
			m.addStatus(index, status)
		}
	}
}

func (m *usageMeter) addStatus(index int, status adminclient.NodeStatus) {
	m.peakMemoryBytes = max(m.peakMemoryBytes, status.PeakResidentMemoryBytes)
	previous, found := m.previous[index]
	m.previous[index] = status
	if !found {
		return
	}
	hasRestarted := status.CpuMicroseconds < previous.CpuMicroseconds
	for event, count := range previous.EventCounts {
		hasRestarted = hasRestarted || status.EventCounts[event] < count
	}
	if hasRestarted {
		previous = adminclient.NodeStatus{}
	}
	m.cpuTime += time.Duration(status.CpuMicroseconds-previous.GetCpuMicroseconds()) * time.Microsecond
	for event, count := range status.EventCounts {
		if increase := count - previous.GetEventCounts()[event]; increase > 0 {
			m.eventCounts[event] += increase
		}
	}
}

// startSampling samples the nodes in the background. The returned function
// takes the last sample, after which the totals may be read.
func (m *usageMeter) startSampling(ctx context.Context) (stop func()) {
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			m.sampleNodes(ctx)
			select {
			case <-stopped:
				return
			case <-time.After(usageSampleInterval):
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
		m.sampleNodes(ctx)
	}
}

// readOwnCPUTime returns the user and system time of this process.
func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	// Getrusage fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
