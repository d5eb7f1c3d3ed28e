package mvcc

import "time"

const maxTimerLateness = 2 * time.Millisecond

// bytePacer spaces pieces of work evenly.
type bytePacer struct{ nextAt time.Time }

// reserveBytes returns how long a piece of byteCount must wait.
func (p *bytePacer) reserveBytes(byteCount int, bytesPerSecond float64) time.Duration {
	now, interval := time.Now(), time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second))
	// The wait is shorter by as much as the timer was late, and never exceeds that of the present rate.
	if wait := p.nextAt.Sub(now); wait < -maxTimerLateness {
		p.nextAt = now
	} else if wait > interval {
		p.nextAt = now.Add(interval)
	}
	wait := p.nextAt.Sub(now)
	p.nextAt = p.nextAt.Add(interval)
	return wait
}
