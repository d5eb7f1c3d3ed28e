package writebuffer

import (
	"sync"
	"time"
)

// maxSpinDuration exceeds the commit of a typical batch.
const maxSpinDuration = 50 * time.Microsecond

// spinMutex is a mutex with short critical sections that event loops contend for.
// sync.Mutex parks after a few microseconds, and a parked loop takes far longer to resume.
type spinMutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (m *spinMutex) Lock() {
	if m.TryLock() {
		return
	}
	for start := time.Now(); time.Since(start) < maxSpinDuration; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
