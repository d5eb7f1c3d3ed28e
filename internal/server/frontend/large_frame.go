package frontend

import (
	"bytes"
	"fmt"
	"slices"
)

// largeFrameBytes is the size above which an event loop neither decodes a frame of requests nor
// encodes a response. Either takes about 1 ms per MiB, and more for many small items.
const largeFrameBytes = 256 << 10

// largeFrame collects a frame in chunks, so that the loop never copies or allocates much at once.
type largeFrame struct {
	chunks                   [][]byte
	frameBytes, missingBytes int
}

// startLargeFrame copies the part of input that belongs to the frame, and returns the rest.
func startLargeFrame(frameBytes int, input []byte) (frame *largeFrame, remaining []byte) {
	received := input[:min(frameBytes, len(input))]
	return &largeFrame{chunks: [][]byte{slices.Clip(bytes.Clone(received))}, frameBytes: frameBytes, missingBytes: frameBytes - len(received)}, input[len(received):]
}

// isIncomplete is false for a nil frame.
func (f *largeFrame) isIncomplete() bool { return f != nil && f.missingBytes > 0 }

func (f *largeFrame) countReceivedBytes() int {
	if f == nil {
		return 0
	}
	return f.frameBytes - f.missingBytes
}

func (f *largeFrame) getFreeSpace() []byte {
	if last := f.chunks[len(f.chunks)-1]; len(last) < cap(last) {
		return last[len(last):cap(last)]
	}
	chunk := make([]byte, min(f.missingBytes, directBufferBytes))
	f.chunks = append(f.chunks, chunk[:0])
	return chunk
}

func (f *largeFrame) addBytes(byteCount int) {
	last := &f.chunks[len(f.chunks)-1]
	*last, f.missingBytes = (*last)[:len(*last)+byteCount], f.missingBytes-byteCount
}

// decodeRequests requires a complete frame.
func (f *largeFrame) decodeRequests() (*decodedFrame, error) {
	encoded := bytes.Join(f.chunks, nil)
	// A smaller request is copied, because it would keep the whole frame in memory.
	frame := &decodedFrame{minAliasingBytes: len(encoded) / 2}
	err := frame.decodeValidated(encoded)
	if err == nil && frame.chunk != nil {
		err = fmt.Errorf("a chunk is inside a chunked frame, or in one above max_frame_bytes=%d", largeFrameBytes)
	}
	return frame, err
}
