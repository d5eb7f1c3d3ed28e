package hugepage

import (
	"runtime"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

const (
	// maxFaultDuration is about ten times as long as clearing a huge page.
	maxFaultDuration = 2 * time.Millisecond
	// A slow fault raises the score by slowFaultScore, and a quick one lowers it by 1. So it
	// reaches maxScore after three slow faults in a row, or if over a fifth of them are slow.
	slowFaultScore, maxScore = 4, 12
)

// faultMonitor ends the use of huge pages if their faults are often slow. If a hypervisor backs memory
// on first use, each one blocks a core for about 20 ms, and every thread that waits for it.
// See journal/performance/heap-on-huge-pages.md.
type faultMonitor struct {
	mutex sync.Mutex
	score int
}

// processFaults observes all faults of the process.
var processFaults faultMonitor

func (m *faultMonitor) observeFault(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.score >= maxScore:
	case duration > maxFaultDuration:
		m.score += slowFaultScore
	case m.score > 0:
		m.score--
	}
}

// hasSlowFaults is final once it is true.
func (m *faultMonitor) hasSlowFaults() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.score >= maxScore
}

// measureCPUTime is for a fault. The elapsed time would also count a preemption on a busy machine.
func measureCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startedAt := affinity.ReadThreadTime()
	work()
	return affinity.ReadThreadTime() - startedAt
}
