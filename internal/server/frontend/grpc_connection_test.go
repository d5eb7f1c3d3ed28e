package frontend

import (
	"slices"
	"testing"
)

func FuzzCountDataFramePayload(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\x00\x00\x01abc\x00\x00\x01\x01\x00\x00\x00\x00\x01h\x01\x00\x00\x00\x00\x00\x00\x00\x01de"), uint8(3))
	f.Fuzz(func(t *testing.T, frames []byte, readBytes uint8) {
		expected := 0
		for remaining := frames; len(remaining) >= http2HeaderBytes; {
			payloadBytes := min(int(remaining[0])*65536+int(remaining[1])*256+int(remaining[2]), len(remaining)-http2HeaderBytes)
			if remaining[3] == http2DataType {
				expected += payloadBytes
			}
			remaining = remaining[http2HeaderBytes+payloadBytes:]
		}
		counter, actual := dataFrameCounter{remainingBytes: http2PrefaceBytes}, 0
		for input := range slices.Chunk(slices.Concat(make([]byte, http2PrefaceBytes), frames), int(readBytes)+1) {
			actual += counter.countPayloadBytes(input)
		}
		if actual != expected {
			t.Fatalf("payload_bytes=%d, expected %d", actual, expected)
		}
	})
}

func TestInputOfCancelledCallsIsReleasedWithTheLastCall(t *testing.T) {
	var buffers bufferBudget
	connection := &grpcConnection{account: buffers.openAccount(nil)}
	for index, event := range []struct{ addedBytes, addedCallCount, expectedBytes int }{
		{100, 0, 100}, {0, 1, 100}, {0, 1, 100}, {50, 0, 150}, {-30, 0, 120}, {0, -1, 120}, {0, -1, 0}, {-10, 0, 0},
	} {
		if connection.updateInput(event.addedBytes, event.addedCallCount); buffers.usedBytes.Load() != int64(event.expectedBytes) {
			t.Fatalf("event_index=%d leaves used_bytes=%d, expected %d", index, buffers.usedBytes.Load(), event.expectedBytes)
		}
	}
}
