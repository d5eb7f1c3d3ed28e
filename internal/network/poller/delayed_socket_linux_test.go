package poller

import (
	"testing"
	"time"
)

func TestOnlyUndelayedInputEndsAWaitForUndelayedSockets(t *testing.T) {
	p := createPoller(t, Options{})
	socket, peer := connectSocket(t, p)
	defer socket.Close()
	stream, reads := newRecordingStream()
	socket.Start(stream)
	// receiveText returns how long one wait took. That wait must also read text.
	receiveText := func(text string, timeout time.Duration) time.Duration {
		sendText(t, peer, text)
		for socket.CountUnreadBytes() < len(text) {
			time.Sleep(time.Millisecond)
		}
		now := ReadClock()
		p.system.wait(now, now+timeout, waitForUndelayed, p.handleSocketEvents)
		if actual := waitForValue(t, reads); actual != text {
			t.Fatalf("read=%q, expected %q", actual, text)
		}
		return ReadClock() - now
	}

	const timeout, attemptCount = 2 * time.Millisecond, 20
	socket.SetDelayed(true)
	completeCount := 0
	for range attemptCount {
		if receiveText("delayed", timeout) >= timeout {
			completeCount++
		}
	}
	// A signal ends a wait early.
	if completeCount < attemptCount/2 {
		t.Errorf("complete_count=%d of attempt_count=%d waits lasted until their deadline", completeCount, attemptCount)
	}
	socket.SetDelayed(false)
	if elapsed := receiveText("undelayed", testTimeout); elapsed >= testTimeout {
		t.Errorf("undelayed input waited for elapsed=%v", elapsed)
	}
}
