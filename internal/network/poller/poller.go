package poller

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// parkDelay is how long after its last event a Poller waits in the kernel
	// without telling the Go scheduler. After that it parks like any goroutine.
	parkDelay = 30 * time.Millisecond
	// yieldInterval keeps the runtime from preempting a busy Poller, which costs more.
	yieldInterval = 8 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Options tunes a Poller.
type Options struct {
	// SpinTime is how long the Poller keeps polling after an event before it sleeps.
	SpinTime time.Duration
	// BusySpinTime replaces SpinTime while the loop is busy.
	BusySpinTime time.Duration
	// MoveToCore, if set, is called before each check for events, and reports whether
	// the Poller has a core of its own. isActive is set while the loop is busy or receives data.
	MoveToCore func(isActive bool) (isDedicated bool)
	// DedicatedSpinTime replaces BusySpinTime on such a core, unless IsCoreContended is set and returns true.
	DedicatedSpinTime time.Duration
	IsCoreContended   func() bool
	// GetPollPeriod, if set, is called on a shared core while the loop is busy. For a positive result, the
	// Poller checks for events that often, and no event wakes it. Linux tends to queue a thread that
	// a socket wakes behind the sender, and then leaves it there for milliseconds (journal/two-way-links.md).
	GetPollPeriod func() time.Duration
}

func (o *Options) getSpinTime(isBusy, isDedicated bool) time.Duration {
	switch {
	case !isBusy:
		return o.SpinTime
	case isDedicated && (o.IsCoreContended == nil || !o.IsCoreContended()):
		return o.DedicatedSpinTime
	default:
		return o.BusySpinTime
	}
}

func (o *Options) getPollPeriod(isBusy, isDedicated bool) time.Duration {
	if !isBusy || isDedicated || o.GetPollPeriod == nil {
		return 0
	}
	return o.GetPollPeriod()
}

// Poller waits for sockets, wake-ups and one alarm.
type Poller struct {
	options Options
	system  *systemPoller

	isWoken, isSleeping, isStopped atomic.Bool
	alarmAt                        atomic.Int64
	onAlarm                        func()
	// hasReceived is set by each socket event, and cleared by Run.
	hasReceived bool
	// checkedAt is the start of the latest check for events, and previousCheckAt that of the one before.
	checkedAt, previousCheckAt time.Duration

	// sockets is indexed by descriptor. mutex serializes its replacement.
	mutex   sync.Mutex
	sockets atomic.Pointer[[]*Socket]
}

// New returns a Poller. The caller must call Close.
func New(options Options) (*Poller, error) {
	system, err := newSystemPoller()
	if err != nil {
		return nil, err
	}
	p := &Poller{options: options, system: system}
	p.sockets.Store(new([]*Socket))
	p.alarmAt.Store(int64(never))
	return p, nil
}

var clockOrigin = time.Now()

// ReadClock returns the monotonic time that SetAlarm uses.
func ReadClock() time.Duration { return time.Since(clockOrigin) }

// Wake makes Run call runIteration soon.
func (p *Poller) Wake() {
	if !p.isWoken.Load() && !p.isWoken.Swap(true) {
		p.interrupt()
	}
}

func (p *Poller) interrupt() {
	if p.isSleeping.Load() && p.isSleeping.Swap(false) {
		p.system.interrupt()
	}
}

// WatchEvent makes Run call handler after increments of an eventfd, which it does not
// read, so several Pollers can watch one. It may be called once, before Run.
func (p *Poller) WatchEvent(descriptor int, handler func()) error {
	return p.system.watchEvent(descriptor, handler)
}

// SetAlarmHandler must be called before Run and SetAlarm.
func (p *Poller) SetAlarmHandler(handler func()) { p.onAlarm = handler }

// SetAlarm makes Run call the alarm handler once, as soon as possible after at.
// An earlier alarm that is already set stays instead.
func (p *Poller) SetAlarm(at time.Duration) {
	for current := p.alarmAt.Load(); int64(at) < current; current = p.alarmAt.Load() {
		if p.alarmAt.CompareAndSwap(current, int64(at)) {
			p.interrupt()
			return
		}
	}
}

func (p *Poller) runDueAlarm() {
	if at := time.Duration(p.alarmAt.Load()); at != never && at <= ReadClock() {
		p.alarmAt.Store(int64(never))
		p.onAlarm()
	}
}

var processorMutex sync.Mutex

// addProcessors gives each running Poller a processor of its own, since it keeps
// that while it sleeps.
func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

// Run calls runIteration at the start, after each Wake, and when the duration that runIteration
// returned has passed. It returns after Stop.
func (p *Poller) Run(runIteration func() time.Duration) {
	addProcessors(1)
	defer addProcessors(-1)
	var iterationAt, activeAt, hasTrafficUntil, yieldedAt time.Duration
	var load busyDetector
	wasParked := false
	for !p.isStopped.Load() {
		p.runDueAlarm()
		now := ReadClock()
		if p.hasReceived {
			hasTrafficUntil, p.hasReceived = now+parkDelay, false
		}
		startedAt := now
		if p.isWoken.Load() || now >= iterationAt {
			p.isWoken.Store(false)
			sleepTime := runIteration()
			now = ReadClock()
			activeAt, iterationAt = now, now+sleepTime
		}
		load.observeWork(now, now-startedAt)
		if wasParked {
			// This thread was the runtime's network poller. Gosched starts another.
			yieldedAt, wasParked = now, false
			runtime.Gosched()
		} else if now-yieldedAt > yieldInterval {
			yieldedAt = now
			renewTimeSlice()
		}
		p.previousCheckAt, p.checkedAt = p.checkedAt, now
		isDedicated := p.options.MoveToCore != nil && p.options.MoveToCore(load.isBusy || now < hasTrafficUntil)
		if period := p.options.getPollPeriod(load.isBusy, isDedicated); period > 0 {
			if !p.isWoken.Load() {
				sleepThread(min(period, iterationAt-now))
			}
			p.system.wait(now, now, false, p.handleSocketEvents)
			continue
		}
		if now-activeAt < p.options.getSpinTime(load.isBusy, isDedicated) {
			p.system.wait(now, now, false, p.handleSocketEvents)
			continue
		}
		parkAt := max(activeAt+parkDelay, hasTrafficUntil)
		mayPark := now >= parkAt
		if mayPark {
			p.previousCheckAt = never
		}
		p.isSleeping.Store(true)
		deadline := min(iterationAt, time.Duration(p.alarmAt.Load()))
		if p.isWoken.Load() || p.isStopped.Load() {
			deadline = now
		} else if !mayPark {
			deadline = min(deadline, parkAt)
		}
		p.system.wait(now, deadline, mayPark, p.handleSocketEvents)
		p.isSleeping.Store(false)
		wasParked = mayPark
	}
}

func (p *Poller) handleSocketEvents(descriptor int, events eventMask) {
	p.isSleeping.Store(false)
	p.hasReceived = true
	if sockets := *p.sockets.Load(); descriptor < len(sockets) && sockets[descriptor] != nil {
		sockets[descriptor].handleEvents(events)
	}
}

// GetUnreadSince returns the earliest time at which the bytes that a Stream is consuming can have
// arrived. An idle Poller reads them at once, so the result is then in the future. Only a Stream may call it.
func (p *Poller) GetUnreadSince() time.Duration { return p.previousCheckAt }

// Stop makes Run return.
func (p *Poller) Stop() {
	p.isStopped.Store(true)
	p.interrupt()
}

// Close releases the Poller, after Run has returned and its sockets are closed.
func (p *Poller) Close() { p.system.close() }
