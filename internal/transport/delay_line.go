package transport

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/poller"
)

// release makes the frames of queue before end ready at the time due.
type release struct {
	due   time.Duration
	queue *sendQueue
	end   streamOffset
}

// delayLine releases the frames that one loop has sent, on that loop's poller.
type delayLine struct {
	poller *poller.Poller
	due    []release // reused by releaseDueFrames

	mutex   sync.Mutex
	pending releaseHeap
}

func newDelayLine(p *poller.Poller) *delayLine {
	d := &delayLine{poller: p}
	p.SetAlarmHandler(d.releaseDueFrames)
	return d
}

func (d *delayLine) schedule(r release) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pending.add(r)
	d.poller.SetAlarm(r.due)
}

// releaseDueFrames makes one write per connection for all frames that are due.
func (d *delayLine) releaseDueFrames() {
	d.mutex.Lock()
	for now := poller.ReadClock(); len(d.pending) > 0 && d.pending[0].due <= now; {
		d.due = append(d.due, d.pending.removeEarliest())
	}
	if len(d.pending) > 0 {
		d.poller.SetAlarm(d.pending[0].due)
	}
	d.mutex.Unlock()
	for _, r := range d.due {
		r.queue.releaseFrames(r.end)
	}
	for _, r := range d.due {
		r.queue.flush()
	}
	clear(d.due)
	d.due = d.due[:0]
}
