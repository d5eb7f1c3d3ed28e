package transport

import (
	"bytes"
	"encoding/binary"
	"sync"
	"testing"
	"time"
)

// makeFrame returns a frame that names its sender and index, in sizes on both
// sides of every buffer limit.
func makeFrame(sender, index int) []byte {
	sizes := []int{0, 1, 100, 100, 100, minReadBufferBytes, 10_000, maxInlineWriteBytes + 1, 100, 100, 300_000}
	frame := binary.LittleEndian.AppendUint32([]byte{byte(sender)}, uint32(index))
	return append(frame, bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)])...)
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 4, 300
	for name, config := range map[string]Config{
		"direct":  {NodeID: 1},
		"delayed": {NodeID: 1, Zone: "other", ZoneDelay: time.Millisecond, ZoneJitter: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			network := &testNetwork{t: t}
			source, destination := network.startNode(config), network.startNode(Config{NodeID: 2})
			var senders sync.WaitGroup
			defer senders.Wait()
			for sender := range senderCount {
				senders.Go(func() {
					for index := range frameCount {
						frame := makeFrame(sender, index)
						source.Send(2, frame, false)
						clear(frame)
					}
				})
			}
			var nextIndex [senderCount]int
			for range senderCount * frameCount {
				frame := waitForValue(t, destination.frames).frame
				sender := int(frame[0])
				if !bytes.Equal(frame, makeFrame(sender, nextIndex[sender])) || cap(frame) != len(frame) {
					t.Fatalf("frame with length=%d capacity=%d is not index=%d of sender=%d", len(frame), cap(frame), nextIndex[sender], sender)
				}
				nextIndex[sender]++
			}
		})
	}
}
