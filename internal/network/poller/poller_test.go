package poller

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// testTimeout turns a hang into a failure; no passing test depends on it.
const testTimeout = time.Minute

var testOptions = map[string]Options{
	"sleeping": {},
	"spinning": {SpinTime: 50 * time.Microsecond},
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitForValue[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %v", testTimeout)
	}
	return value
}

func createPoller(t *testing.T, options Options) *Poller {
	t.Helper()
	p, err := New(options)
	requireNoError(t, err)
	t.Cleanup(p.Close)
	return p
}

// startPoller runs p until the test ends, and requires that Stop ends Run.
func startPoller(t *testing.T, p *Poller, runIteration func() time.Duration) {
	stopped := make(chan struct{})
	go func() {
		p.Run(runIteration)
		close(stopped)
	}()
	t.Cleanup(func() {
		p.Stop()
		waitForValue(t, stopped)
	})
}

func skipIteration() time.Duration { return time.Hour }

func TestNoWakeIsLost(t *testing.T) {
	for name, options := range testOptions {
		t.Run(name, func(t *testing.T) {
			p := createPoller(t, options)
			var pending [3]atomic.Pointer[chan struct{}]
			startPoller(t, p, func() time.Duration {
				for index := range pending {
					if handled := pending[index].Swap(nil); handled != nil {
						close(*handled)
					}
				}
				return time.Hour
			})
			var wakers sync.WaitGroup
			for index := range pending {
				wakers.Go(func() {
					for round := range 1000 {
						if round%100 == 0 {
							time.Sleep(2 * parkDelay) // An idle Poller parks, which is another way to wait.
						}
						handled := make(chan struct{})
						pending[index].Store(&handled)
						p.Wake()
						waitForValue(t, handled)
					}
				})
			}
			wakers.Wait()
		})
	}
}

func TestIterationRunsAgainAfterItsDurationAndNotBefore(t *testing.T) {
	p, iterationTimes := createPoller(t, Options{}), make(chan time.Duration, 10)
	durations := []time.Duration{time.Millisecond, 0, 3 * parkDelay, 100 * time.Microsecond, time.Hour}
	iterationCount := 0
	startPoller(t, p, func() time.Duration {
		iterationTimes <- ReadClock()
		iterationCount++
		return durations[iterationCount-1]
	})
	previous := waitForValue(t, iterationTimes)
	for _, duration := range durations[:len(durations)-1] {
		current := waitForValue(t, iterationTimes)
		if current-previous < duration {
			t.Fatalf("the iteration ran after elapsed=%v, expected at least %v", current-previous, duration)
		}
		previous = current
	}
}

func TestEarliestAlarmRunsAndIsNeverEarly(t *testing.T) {
	p, alarmTimes := createPoller(t, Options{}), make(chan time.Duration, 10)
	p.SetAlarmHandler(func() { alarmTimes <- ReadClock() })
	startPoller(t, p, skipIteration)
	for _, delay := range []time.Duration{time.Millisecond, 0, -time.Second, 3 * parkDelay, time.Millisecond} {
		due := ReadClock() + delay
		p.SetAlarm(due + time.Hour)
		p.SetAlarm(due)
		p.SetAlarm(due + 2*time.Hour)
		if actual := waitForValue(t, alarmTimes); actual < due {
			t.Fatalf("the alarm with delay=%v ran at %v, expected at least %v", delay, actual, due)
		}
	}
}

func TestRunDueAlarmRunsOnlyADueAlarmAndOnlyOnce(t *testing.T) {
	p, alarmCount := createPoller(t, Options{}), 0
	p.SetAlarmHandler(func() { alarmCount++ })
	for expected, at := range []time.Duration{ReadClock() + time.Hour, ReadClock()} {
		p.SetAlarm(at)
		p.runDueAlarm()
		p.runDueAlarm()
		if alarmCount != expected {
			t.Fatalf("alarm_count=%d, expected %d", alarmCount, expected)
		}
	}
}

func TestBusyPollerOnASharedCoreHandlesWakesOncePerPeriod(t *testing.T) {
	const period, workTime, iterationCount = 2 * time.Millisecond, 3 * time.Millisecond, 20
	var isPolling atomic.Bool
	p := createPoller(t, Options{PollPeriod: period, IsShortOfCPU: func() bool {
		isPolling.Store(true)
		return true
	}})
	gaps := make(chan time.Duration, 1)
	var finishedAt time.Duration
	startPoller(t, p, func() time.Duration {
		gap := ReadClock() - finishedAt
		time.Sleep(workTime)
		finishedAt = ReadClock()
		time.AfterFunc(period/10, p.Wake)
		select {
		case gaps <- gap:
		default:
		}
		return time.Hour
	})
	for !isPolling.Load() {
		waitForValue(t, gaps)
	}
	delayedCount := 0
	for range iterationCount {
		if waitForValue(t, gaps) >= period*9/10 {
			delayedCount++
		}
	}
	// A signal ends a sleep early, and a preempted Poller may find the wake-up before it sleeps.
	if delayedCount < iterationCount/2 {
		t.Fatalf("delayed_count=%d of iteration_count=%d wake-ups waited for period=%v", delayedCount, iterationCount, period)
	}
}
