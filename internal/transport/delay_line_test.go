package transport

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestReleaseHeapRemovesTheEarliest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap releaseHeap
		var model []time.Duration
		add := func(t *rapid.T) {
			due := time.Duration(rapid.IntRange(0, 50).Draw(t, "due"))
			heap.add(release{due: due})
			model = append(model, due)
		}
		t.Repeat(map[string]func(*rapid.T){"add": add, "add and remove": func(t *rapid.T) {
			add(t)
			slices.Sort(model)
			if actual := heap.removeEarliest().due; actual != model[0] {
				t.Fatalf("due=%d, expected %d", actual, model[0])
			}
			model = model[1:]
		}})
	})
}

func TestTimerExpiresAfterEachSetting(t *testing.T) {
	precise, err := newPreciseTimer()
	requireNoError(t, err)
	for _, timer := range []timer{precise, newRuntimeTimer()} {
		expirations, stopped := make(chan time.Time, 100), make(chan struct{})
		go func() {
			timer.run(func() { expirations <- time.Now() })
			close(stopped)
		}()
		for _, delay := range []time.Duration{time.Millisecond, 0, -time.Second, time.Millisecond} {
			timer.set(time.Hour)
			due := time.Now().Add(max(delay, 0))
			timer.set(delay)
			waitUntil(t, func() bool { return !waitForValue(t, expirations).Before(due) })
		}
		timer.close()
		waitForValue(t, stopped)
	}
}
