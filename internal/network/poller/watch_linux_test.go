package poller

import (
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAssistingPollerWatchesAnEventOnlyAfterIterations(t *testing.T) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	requireNoError(t, err)
	t.Cleanup(func() { unix.Close(descriptor) })
	p, events := createPoller(t, Options{}), make(chan struct{}, 1)
	requireNoError(t, p.WatchEventWhileActive(descriptor, func() {
		select {
		case events <- struct{}{}:
		default:
		}
	}))
	// An alarm runs on the Poller's goroutine, but is no iteration.
	watchStates := make(chan bool, 1)
	p.SetAlarmHandler(func() { watchStates <- p.system.isWatching })
	readIsWatching := func() bool {
		p.SetAlarm(ReadClock() + time.Millisecond)
		return waitForValue(t, watchStates)
	}
	startPoller(t, p, skipIteration)
	for deadline := ReadClock() + testTimeout; readIsWatching(); {
		if ReadClock() > deadline {
			t.Fatalf("an idle poller still watches the event after timeout=%v", testTimeout)
		}
	}
	_, err = unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
	requireNoError(t, err)
	readIsWatching()
	if len(events) > 0 {
		t.Fatal("an idle poller handled the event")
	}
	p.Wake()
	waitForValue(t, events)
}
