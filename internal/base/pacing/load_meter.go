package pacing

import "time"

const (
	measurementInterval = 50 * time.Millisecond
	// The step doubles with each busyPercentPerDoubling of the time that the loop works.
	busyPercentPerDoubling = 20
	// From selfPacedRunGap between a loop's runs, a delayed batch would wait for another whole run.
	selfPacedRunGap = 2 * minStep
)

// LoadMeter derives the step from the load of an event loop. A frame costs far more than
// a request in it, so a loaded loop responds sooner if it sends fewer.
type LoadMeter struct {
	startedAt, busyTime, step time.Duration
	runCount                  int
}

// ObserveRun takes the start and end of one batch of events.
func (m *LoadMeter) ObserveRun(startedAt, finishedAt time.Duration) {
	m.busyTime += finishedAt - startedAt
	m.runCount++
	elapsed := finishedAt - m.startedAt
	if elapsed < measurementInterval {
		return
	}
	step := min(minStep<<(100*m.busyTime/elapsed/busyPercentPerDoubling), maxStep)
	if elapsed/time.Duration(m.runCount) >= selfPacedRunGap {
		step = 0
	}
	*m = LoadMeter{startedAt: finishedAt, step: step}
}

// GetStep returns zero while the loop runs so rarely that it needs no pacing.
func (m *LoadMeter) GetStep() time.Duration { return m.step }
