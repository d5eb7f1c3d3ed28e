package tracing

import "time"

// Trace has the stages of one transaction. All its instants are on the coordinator's clock.
type Trace struct {
	// Microseconds is indexed by Stage.
	Microseconds [StageCount]uint32
	// CurrentStage gets the time from the cursor to the next BeginStage, unless Advance or AddPath explains it first.
	CurrentStage  Stage
	start, cursor Instant
}

// Start begins a zero Trace at the arrival of the transaction's first request.
func (t *Trace) Start(start Instant) { t.start, t.cursor = start, start }

// IsStarted reports whether Start was called.
func (t *Trace) IsStarted() bool { return t.start != 0 }

// GetDuration returns the sum of the stages.
func (t *Trace) GetDuration() time.Duration {
	return time.Duration(t.cursor-t.start) * time.Microsecond
}

// Advance attributes the time from the cursor until end to stage.
func (t *Trace) Advance(stage Stage, end Instant) {
	t.Microseconds[stage] += advanceCursor(&t.cursor, end)
}

// BeginStage ends CurrentStage at now, and replaces it.
func (t *Trace) BeginStage(stage Stage, now Instant) {
	t.Advance(t.CurrentStage, now)
	t.CurrentStage = stage
}

// AddPath attributes the round trip of a Prepare that was last queued for sending at queuedAt. path must
// have passed Receive. An unknown path leaves the time after queuedAt to CurrentStage.
func (t *Trace) AddPath(path *Path, queuedAt, now Instant) {
	if path.startedAt == 0 {
		if t.CurrentStage != LockWait { // A waiting Prepare is repeated although its route is right.
			t.Advance(Routing, queuedAt)
		}
		return
	}
	if !queuedAt.isAfter(path.startedAt) { // Otherwise path is that of an earlier delivery.
		t.Advance(Routing, queuedAt)
	}
	// The other nodes' clocks may run faster, so their durations are cut off at the arrival.
	arrivedAt := path.cursor
	end := path.startedAt.limitTo(arrivedAt)
	t.Advance(CoordinatorPacing, end)
	for index, microseconds := range path.microseconds {
		end += min(Instant(microseconds), arrivedAt-end)
		t.Advance(firstPathStage+Stage(index), end)
	}
	t.Advance(Network, arrivedAt)
	t.Advance(CoordinatorQueue, now)
}
