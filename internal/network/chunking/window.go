package chunking

import "time"

const (
	// MaxChunkBytes take an event loop a few microseconds to copy.
	MaxChunkBytes = 64 << 10

	minWindowBytes     = 32 << 10
	initialWindowBytes = 64 << 10
	maxWindowBytes     = 8 << 20
	// The window grows while the chunks ahead add less than maxQueueTime to the round trip of a chunk.
	maxQueueTime = 200 * time.Millisecond
)

// Window limits the unacknowledged chunks of one direction of a stream. The zero value is ready.
type Window struct {
	// growthBytes is the size relative to initialWindowBytes.
	growthBytes                  int
	sentBytes, acknowledgedBytes uint64
	unacknowledged               []sentChunk
	// baseRoundTrip is zero before the first acknowledgement.
	baseRoundTrip time.Duration
}

type sentChunk struct {
	// endOffset is sentBytes after the chunk.
	endOffset uint64
	sentAt    time.Time
}

func (w *Window) getSize() int { return initialWindowBytes + w.growthBytes }

// CountUnacknowledgedBytes returns the size of the chunks in transit.
func (w *Window) CountUnacknowledgedBytes() int { return int(w.sentBytes - w.acknowledgedBytes) }

// GetChunkBytes returns the largest size of the next chunk, or zero while the window is full.
func (w *Window) GetChunkBytes() int {
	chunkBytes := min(w.getSize()/2, MaxChunkBytes)
	if w.CountUnacknowledgedBytes()+chunkBytes > w.getSize() {
		return 0
	}
	return chunkBytes
}

// RecordChunk takes a chunk that is sent at now.
func (w *Window) RecordChunk(now time.Time, chunkBytes int) {
	w.sentBytes += uint64(chunkBytes)
	w.unacknowledged = append(w.unacknowledged, sentChunk{endOffset: w.sentBytes, sentAt: now})
}

// RecordAcknowledgement takes the total size of the chunks that the receiver has. It reports whether that covers another chunk.
func (w *Window) RecordAcknowledgement(now time.Time, receivedBytes uint64) (hasAdvanced bool) {
	var latest sentChunk
	for len(w.unacknowledged) > 0 && w.unacknowledged[0].endOffset <= receivedBytes {
		latest, w.unacknowledged = w.unacknowledged[0], w.unacknowledged[1:]
	}
	if latest.endOffset == 0 {
		return false
	}
	roundTrip, size := max(now.Sub(latest.sentAt), 1), w.getSize()
	// A delay that remains with the smallest window, as from a busy process, is not caused by the chunks.
	if w.baseRoundTrip == 0 || roundTrip < w.baseRoundTrip || size == minWindowBytes {
		w.baseRoundTrip = roundTrip
	}
	addedBytes := int(latest.endOffset - w.acknowledgedBytes)
	if roundTrip-w.baseRoundTrip < maxQueueTime {
		size = min(size+addedBytes, maxWindowBytes)
	} else {
		size = max(size-addedBytes, minWindowBytes)
	}
	w.growthBytes, w.acknowledgedBytes = size-initialWindowBytes, latest.endOffset
	return true
}
