package transport

import (
	"log/slog"
	"sync"
	"time"
)

// minFiringInterval limits the delay line's wake-ups under load. The frames
// that become due within it share one wake-up and one write per connection.
// journal/transport.md compares other values.
const minFiringInterval = 50 * time.Microsecond

// release makes the frames of queue before end ready at the time due.
type release struct {
	due   time.Duration
	queue *sendQueue
	end   streamOffset
}

// delayLine performs the releases of all connections on one goroutine.
type delayLine struct {
	origin time.Time
	timer  timer
	due    []release // reused by releaseDueFrames

	mutex          sync.Mutex
	pending        releaseHeap
	firing         bool // releaseDueFrames is running and will set the timer
	nextFiringTime time.Duration
}

func newDelayLine(logger *slog.Logger) *delayLine {
	precise, err := newPreciseTimer()
	if err != nil {
		logger.Warn("injected delays may be up to 1 ms too long", "error", err)
		precise = newRuntimeTimer()
	}
	return &delayLine{origin: time.Now(), timer: precise}
}

func (d *delayLine) readClock() time.Duration { return time.Since(d.origin) }

func (d *delayLine) run() { d.timer.run(d.releaseDueFrames) }

func (d *delayLine) close() { d.timer.close() }

func (d *delayLine) schedule(r release) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isEarliest := len(d.pending) == 0 || r.due < d.pending[0].due
	d.pending.add(r)
	if isEarliest && !d.firing {
		d.setTimer()
	}
}

// setTimer requires d.mutex and a pending release.
func (d *delayLine) setTimer() {
	d.timer.set(max(d.pending[0].due, d.nextFiringTime) - d.readClock())
}

func (d *delayLine) releaseDueFrames() {
	for d.takeDueReleases() {
		for _, r := range d.due {
			r.queue.releaseFrames(r.end)
		}
		for _, r := range d.due {
			r.queue.flush()
		}
		clear(d.due)
	}
}

// takeDueReleases fills d.due, or else sets the timer and returns false.
func (d *delayLine) takeDueReleases() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.readClock()
	d.due = d.due[:0]
	for now >= d.nextFiringTime && len(d.pending) > 0 && d.pending[0].due <= now {
		d.due = append(d.due, d.pending.removeEarliest())
	}
	d.firing = len(d.due) > 0
	if d.firing {
		d.nextFiringTime = now + minFiringInterval
	} else if len(d.pending) > 0 {
		d.setTimer()
	}
	return d.firing
}
