package chunking

import (
	"testing"
	"time"
)

// simulateTransfer sends messageBytes through a link with a queue. It returns the duration and the longest wait in that queue.
func simulateTransfer(w *Window, messageBytes, bytesPerSecond int, roundTrip time.Duration) (elapsed, maxQueueWait time.Duration) {
	type acknowledgement struct {
		arrivesAt     time.Duration
		receivedBytes uint64
	}
	var pending []acknowledgement
	var linkFreeAt time.Duration
	for messageBytes > 0 || len(pending) > 0 {
		chunkBytes := min(w.GetChunkBytes(), messageBytes)
		if chunkBytes == 0 {
			elapsed = pending[0].arrivesAt
			w.RecordAcknowledgement(time.Time{}.Add(elapsed), pending[0].receivedBytes)
			pending = pending[1:]
			continue
		}
		messageBytes -= chunkBytes
		w.RecordChunk(time.Time{}.Add(elapsed), chunkBytes)
		linkFreeAt = max(linkFreeAt, elapsed) + time.Duration(chunkBytes)*time.Second/time.Duration(bytesPerSecond)
		maxQueueWait = max(maxQueueWait, linkFreeAt-elapsed)
		pending = append(pending, acknowledgement{linkFreeAt + roundTrip, w.sentBytes})
	}
	return elapsed, maxQueueWait
}

func TestWindowFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	const messageBytes = 16 << 20
	for _, test := range []struct {
		bytesPerSecond int
		roundTrip      time.Duration
	}{
		{200_000, time.Millisecond}, {10_000_000, time.Millisecond}, {10_000_000, 100 * time.Millisecond}, {1_000_000_000, 2 * time.Millisecond},
	} {
		elapsed, maxQueueWait := simulateTransfer(&Window{}, messageBytes, test.bytesPerSecond, test.roundTrip)
		maxElapsed := messageBytes*time.Second/time.Duration(test.bytesPerSecond)*11/10 + 10*test.roundTrip
		if elapsed > maxElapsed || maxQueueWait > 900*time.Millisecond {
			t.Errorf("elapsed=%v and max_queue_wait=%v for %+v, expected at most %v and 900ms", elapsed, maxQueueWait, test, maxElapsed)
		}
	}
}

func TestWindowRecoversFromADelayThatItDoesNotCause(t *testing.T) {
	var w Window
	simulateTransfer(&w, 1<<10, 1_000_000_000, time.Millisecond)
	if elapsed, _ := simulateTransfer(&w, 16<<20, 1_000_000_000, time.Second); elapsed > 15*time.Second {
		t.Errorf("elapsed=%v, expected at most 15 round trips", elapsed)
	}
}

func TestAcknowledgementOfUnsentBytesOpensNoWindow(t *testing.T) {
	var w Window
	if w.RecordAcknowledgement(time.Time{}, 1<<40) || w.CountUnacknowledgedBytes() != 0 || w.getSize() != initialWindowBytes {
		t.Errorf("window=%+v, expected the zero value", w)
	}
}
