package pacing

import "time"

const (
	// One in cpuSampleInterval runs is sampled, because reading a thread's CPU time is a system call.
	cpuSampleInterval = 8
	// Each measurement has a weight of 1/cpuSmoothing, so that a single stall is no shortage.
	cpuSmoothing = 16
	// A shortage begins once the runs wait for shortageWaitFraction of their time, and ends below half of that.
	shortageWaitFraction = 0.12
)

// cpuMeter notices that a thread shares its core, with other threads or with other guests of its host.
// CPU time that the thread then spends on spinning or on small frames is missing elsewhere.
type cpuMeter struct {
	totalRunCount int
	// wallTime and waitTime cover the samples of the current measurement.
	wallTime, waitTime time.Duration
	waitFraction       float64
	isShortOfCPU       bool
}

// IsCPUSampleDue is called before each run, and reports whether to call ObserveCPUTime after it.
func (m *cpuMeter) IsCPUSampleDue() bool {
	m.totalRunCount++
	return m.totalRunCount%cpuSampleInterval == 0
}

// ObserveCPUTime takes the duration of a run and the change of its thread's CPU time. That
// change is arbitrary if the goroutine has moved to another thread.
func (m *cpuMeter) ObserveCPUTime(wallTime, cpuTime time.Duration) {
	if cpuTime >= 0 && cpuTime <= 2*wallTime {
		m.wallTime, m.waitTime = m.wallTime+wallTime, m.waitTime+max(wallTime-cpuTime, 0)
	}
}

// updateShortage ends a measurement.
func (m *cpuMeter) updateShortage() {
	if m.wallTime == 0 {
		return
	}
	m.waitFraction += (float64(m.waitTime)/float64(m.wallTime) - m.waitFraction) / cpuSmoothing
	m.isShortOfCPU = m.waitFraction >= shortageWaitFraction || (m.isShortOfCPU && m.waitFraction >= shortageWaitFraction/2)
	m.wallTime, m.waitTime = 0, 0
}

// IsShortOfCPU reports whether the thread's runs have recently waited for a core.
func (m *cpuMeter) IsShortOfCPU() bool { return m.isShortOfCPU }
