package simulation

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// maxEventCount ends a run in which the nodes keep each other busy while virtual
// time barely advances.
const maxEventCount = 20_000_000

// ErrTimeout reports that a condition did not become true in virtual time.
var ErrTimeout = errors.New("timeout in virtual time")

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].sequence < h[j].sequence)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler owns virtual time. Events of one instant run in the order of Schedule.
type scheduler struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
	tasks      []*task
	failure    error
}

// Now returns the virtual time since the cluster was built.
func (s *scheduler) Now() time.Duration { return s.now }

// Schedule runs action after delay.
func (s *scheduler) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + max(delay, 0), s.eventCount, action})
}

// RunUntil runs events until condition is true, which it tests after each one.
// It returns ErrTimeout, or the first failure of the cluster, such as a panic.
func (s *scheduler) RunUntil(timeout time.Duration, condition func() bool) error {
	deadline := s.now + timeout
	for s.failure == nil && !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return fmt.Errorf("%w: timeout=%v", ErrTimeout, timeout)
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.action()
		if s.eventCount > maxEventCount {
			s.recordFailure("livelock: the run exceeds max_event_count=%d", maxEventCount)
		}
	}
	return s.failure
}

// RunFor runs events for duration and returns the first failure of the cluster.
func (s *scheduler) RunFor(duration time.Duration) error {
	elapsed := false
	s.Schedule(duration, func() { elapsed = true })
	return s.RunUntil(duration, func() bool { return elapsed })
}

func (s *scheduler) recordFailure(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at time=%v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

// task is a coroutine, so that blocking code can wait in virtual time. It runs
// only between its resume and its suspend.
type task struct {
	scheduler *scheduler
	next      func() (struct{}, bool)
	yield     func(struct{}) bool
	// cancel unwinds a suspended task.
	cancel  func()
	running bool
}

// taskCancellation is the panic value that unwinds a task.
type taskCancellation struct{}

// newTask returns a suspended task.
func (s *scheduler) newTask(body func(*task)) *task {
	t := &task{scheduler: s}
	t.next, t.cancel = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (taskCancellation{}) {
				s.recordFailure("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		t.yield = yield
		body(t)
	})
	s.tasks = append(s.tasks, t)
	return t
}

func (s *scheduler) startTask(body func(*task)) { s.Schedule(0, s.newTask(body).resume) }

func (t *task) resume() {
	t.running = true
	t.next()
	t.running = false
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(taskCancellation{})
	}
}

func (t *task) sleep(duration time.Duration) {
	t.scheduler.Schedule(duration, t.resume)
	t.suspend()
}

// gate defers actions while it is closed.
type gate struct {
	closed  bool
	backlog []func()
}

func (g *gate) runWhenOpen(action func()) {
	if g.closed {
		g.backlog = append(g.backlog, action)
		return
	}
	action()
}

// open runs the deferred actions in order.
func (g *gate) open() {
	backlog := g.backlog
	g.closed, g.backlog = false, nil
	for _, action := range backlog {
		g.runWhenOpen(action)
	}
}
