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

// waitMode selects how a Poller sleeps.
type waitMode uint8

const (
	// waitForAll blocks the thread until any socket has an event.
	waitForAll waitMode = iota
	// waitForUndelayed is waitForAll, except that delayed sockets are read only at its end.
	waitForUndelayed
	// waitParked is waitForAll in the runtime's poller, which frees the thread.
	waitParked
)

// Options tunes a Poller.
type Options struct {
	// SpinTime is how long the Poller keeps polling after an event before it sleeps.
	SpinTime time.Duration
	// MoveToCore, if set, is called before each check for events, and reports whether
	// the Poller has a core of its own. isActive is set while the loop is busy or receives data.
	MoveToCore func(isActive bool) (isDedicated bool)
	// DedicatedSpinTime replaces SpinTime while the loop is busy on such a core, and not short of CPU.
	DedicatedSpinTime time.Duration
	// IsShortOfCPU, if set, reports whether the loop's events queue for so long that CPU time matters more than a prompt wake-up.
	IsShortOfCPU func() bool
	// PollPeriod is how often a busy Poller that is short of CPU checks for events on a shared core. No event wakes it
	// then, because Linux tends to queue a thread that a socket wakes behind the sender (journal/network/two-way-links.md).
	PollPeriod time.Duration
	// InputDelay is the least time for which the Stream of a delayed Socket holds its input.
	InputDelay time.Duration
}

// getPolling returns for how long after an event the Poller polls without a pause, and whether it polls once per PollPeriod instead.
func (o *Options) getPolling(isBusy, isDedicated bool) (spinTime time.Duration, isPeriodic bool) {
	switch {
	case !isBusy:
		return o.SpinTime, false
	case o.IsShortOfCPU != nil && o.IsShortOfCPU():
		return o.SpinTime, !isDedicated
	case isDedicated:
		return o.DedicatedSpinTime, false
	default:
		return o.SpinTime, false
	}
}

// Poller waits for sockets, wake-ups and one alarm.
type Poller struct {
	options Options
	system  *systemPoller

	isWoken, isSleeping, isStopped atomic.Bool
	alarmAt                        atomic.Int64
	onAlarm                        func()
	watchesOnlyWhileActive         bool
	// hasReceived is set by each socket event, and cleared by Run.
	hasReceived bool
	// checkedAt is the start of the latest check for events, and previousCheckAt that of the one before.
	checkedAt, previousCheckAt time.Duration
	// ignoredSince is the start of the latest wait if input did not end it, and otherwise never.
	ignoredSince time.Duration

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
	return p.system.watchEvent(descriptor, func() {
		p.isSleeping.Store(false) // A Wake by handler then needs no system call.
		handler()
	})
}

// WatchEventWhileActive is WatchEvent for a Poller that only assists another one. It ignores the
// eventfd from parkDelay after an iteration until the next, so that increments do not wake an unused loop.
func (p *Poller) WatchEventWhileActive(descriptor int, handler func()) error {
	p.watchesOnlyWhileActive = true
	return p.WatchEvent(descriptor, handler)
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
		startedAt, hasIterated := now, p.isWoken.Load() || now >= iterationAt
		if hasIterated {
			p.isWoken.Store(false)
			sleepTime := runIteration()
			now = ReadClock()
			activeAt, iterationAt = now, now+sleepTime
		}
		load.observeWork(now, now-startedAt)
		if p.watchesOnlyWhileActive {
			p.system.setWatching(now < activeAt+parkDelay)
		}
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
		p.ignoredSince = never
		spinTime, isPeriodic := p.options.getPolling(load.isBusy, isDedicated)
		// Events that arrived during an iteration are handled without a sleep, after which the thread would queue for a core.
		if isPeriodic && !hasIterated && !p.isWoken.Load() {
			p.ignoredSince = now
			sleepThread(min(p.options.PollPeriod, iterationAt-now))
		}
		if isPeriodic || now-activeAt < spinTime {
			p.system.wait(now, now, waitForAll, p.handleSocketEvents)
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
		mode := waitForAll
		if mayPark {
			mode = waitParked
		} else if deadline-p.system.collectedAt <= p.options.InputDelay {
			// No unread input of a delayed socket can be due before the deadline.
			mode, p.ignoredSince = waitForUndelayed, now
		}
		p.system.wait(now, deadline, mode, p.handleSocketEvents)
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

// GetIgnoredSince returns the time from which the input of a delayed Socket has not woken the
// Poller. The result is in the future if it has. Only a Stream may call it.
func (p *Poller) GetIgnoredSince() time.Duration { return p.ignoredSince }

// GetInputDelay returns Options.InputDelay.
func (p *Poller) GetInputDelay() time.Duration { return p.options.InputDelay }

// Stop makes Run return.
func (p *Poller) Stop() {
	p.isStopped.Store(true)
	p.interrupt()
}

// Close releases the Poller, after Run has returned and its sockets are closed.
func (p *Poller) Close() { p.system.close() }
