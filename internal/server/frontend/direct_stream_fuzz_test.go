package frontend

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// decodeWholeStream is the reference for decodeFrames. It copies every field.
func decodeWholeStream(input []byte) (frames []*parakvv1.RequestFrame, isValid bool) {
	for len(input) >= parakvv1.DirectFrameHeaderBytes {
		frameBytes, body := int(binary.BigEndian.Uint32(input)), input[parakvv1.DirectFrameHeaderBytes:]
		if frameBytes > len(body) {
			return frames, frameBytes <= parakvv1.MaxMessageBytes
		}
		frame := &parakvv1.RequestFrame{}
		if parakvv1.ValidateRequestFrame(body[:frameBytes]) != nil || frame.UnmarshalVT(body[:frameBytes]) != nil {
			return frames, false
		}
		frames, input = append(frames, frame), body[frameBytes:]
	}
	return frames, true
}

// The frames are compared at the end, so a request that aliases the read buffer fails.
func FuzzDecodeDirectFrames(f *testing.F) {
	var stream []byte
	for _, key := range [][]byte{[]byte("first"), []byte("other"), make([]byte, 3*directBufferBytes), bytes.Repeat([]byte("large"), largeFrameBytes/4), []byte("last")} {
		encoded, err := proto.Marshal(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{
			{RequestId: 1, Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{key}}}},
		}})
		if err != nil {
			f.Fatal(err)
		}
		stream = slices.Concat(stream, binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, []byte("\x00\x00\x00\x00"))
		for _, readBytes := range []uint16{0, 6, 50000} {
			f.Add(stream, readBytes)
		}
	}
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\xff"), uint16(2))
	f.Add(binary.BigEndian.AppendUint32(nil, parakvv1.MaxMessageBytes), uint16(0))
	f.Add(binary.BigEndian.AppendUint32(nil, parakvv1.MaxMessageBytes+1), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, readBytes uint16) {
		var s directStream
		var actual []*parakvv1.RequestFrame
		var err error
		collectFrame := func(frame *decodedFrame) {
			copied := &parakvv1.RequestFrame{}
			for _, request := range frame.requests {
				copied.Requests = append(copied.Requests, &request.message)
				t.Cleanup(request.Release)
			}
			actual = append(actual, copied)
			frame.clearRequests()
		}
		for remaining := input; len(remaining) > 0 && err == nil; {
			byteCount := copy(s.GetFreeSpace(), remaining[:min(len(remaining), int(readBytes)+1)])
			remaining, err = remaining[byteCount:], s.decodeFrames(byteCount, collectFrame)
			for err == nil && s.largeFrame != nil && !s.largeFrame.isIncomplete() {
				var frame *decodedFrame
				if frame, err = s.largeFrame.decodeRequests(); err == nil {
					collectFrame(frame)
					s.largeFrame = nil
					err = s.decodeFrames(0, collectFrame)
				}
			}
		}
		expected, isValid := decodeWholeStream(input)
		isEqual := slices.EqualFunc(actual, expected, func(left, right *parakvv1.RequestFrame) bool {
			return proto.Equal(left, &parakvv1.RequestFrame{Requests: right.Requests})
		})
		if !isEqual || (err == nil) != isValid {
			t.Fatalf("frame_count=%d error=%v is_equal=%t, expected %d frames and is_valid=%t", len(actual), err, isEqual, len(expected), isValid)
		}
		if maxBytes := 2 * (len(input) + directBufferBytes); cap(s.input) > maxBytes {
			t.Fatalf("buffer_bytes=%d after input_bytes=%d, expected at most %d", cap(s.input), len(input), maxBytes)
		}
	})
}
