package transport

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func encodeFrames(frames ...[]byte) (stream []byte) {
	for _, frame := range frames {
		stream = appendPayload(stream, frame)
	}
	return stream
}

// makeHeader returns a valid header whose payload checksum is zero.
func makeHeader(length uint32) []byte {
	header := make([]byte, frameHeaderBytes)
	encodeHeader(header, length, 0)
	return header
}

// decodeStream feeds stream to a decoder in reads of at most readBytes.
func decodeStream(stream []byte, readBytes int) (frames [][]byte, decoder *frameDecoder, err error) {
	decoder = newFrameDecoder(func(frame []byte) error {
		frames = append(frames, bytes.Clone(frame))
		return nil
	})
	for len(stream) > 0 && err == nil {
		byteCount := copy(decoder.GetFreeSpace(), stream[:min(len(stream), readBytes)])
		stream, err = stream[byteCount:], decoder.Consume(byteCount)
	}
	return frames, decoder, err
}

func TestDecoderReturnsFramesForAnyReadSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(0, 20), rapid.IntRange(minReadBufferBytes-20, minReadBufferBytes+20), rapid.IntRange(0, 300_000))
		var expected [][]byte
		for index, frameBytes := range rapid.SliceOfN(size, 0, 8).Draw(t, "frame_bytes") {
			expected = append(expected, bytes.Repeat([]byte{byte(index), 1, 2}, frameBytes)[:frameBytes])
		}
		actual, _, err := decodeStream(encodeFrames(expected...), rapid.IntRange(1, 100_000).Draw(t, "read_bytes"))
		if err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("decoded frame_count=%d err=%v, expected the %d frames sent", len(actual), err, len(expected))
		}
	})
}

func TestDecoderDeliversNoFrameWithAFlippedBit(t *testing.T) {
	for _, frameBytes := range []int{0, 10, minReadBufferBytes} {
		original := append(encodeFrames(make([]byte, frameBytes)), make([]byte, 64)...)
		for bit := range (frameHeaderBytes + frameBytes) * 8 {
			stream := bytes.Clone(original)
			stream[bit/8] ^= 1 << (bit % 8)
			if frames, _, _ := decodeStream(stream, len(stream)); len(frames) > 0 {
				t.Fatalf("frame_bytes=%d with flipped bit=%d was delivered", frameBytes, bit)
			}
		}
	}
}

func TestDecoderRejectsZerosAndOversizedLengths(t *testing.T) {
	for _, header := range [][]byte{make([]byte, frameHeaderBytes), makeHeader(0), makeHeader(MaxFrameBytes + timingBytes + 1)} {
		if _, _, err := decodeStream(header, frameHeaderBytes); err == nil {
			t.Errorf("header=%x was accepted", header)
		}
	}
}

// FuzzDecoder checks that delivered frames are exactly a prefix of the stream,
// and that memory follows the bytes received rather than a declared length.
func FuzzDecoder(f *testing.F) {
	f.Add(encodeFrames([]byte("first"), nil, make([]byte, 3000)), uint16(7))
	f.Add(makeHeader(MaxFrameBytes), uint16(100))
	f.Add(append(makeHeader(MaxFrameBytes), make([]byte, 70_000)...), uint16(5000))
	f.Fuzz(func(t *testing.T, stream []byte, readBytes uint16) {
		frames, decoder, _ := decodeStream(stream, int(readBytes)+1)
		if !bytes.HasPrefix(stream, encodeFrames(frames...)) {
			t.Fatalf("frames=%q are not a prefix of the stream", frames)
		}
		if limit := max(maxReadBufferBytes, largeFrameGrowthFactor*len(stream)); cap(decoder.largeFrame) > limit {
			t.Fatalf("allocated_bytes=%d exceeds %d for stream_bytes=%d", cap(decoder.largeFrame), limit, len(stream))
		}
	})
}

// The stream ends with the frame, so a decoder that waited for the declared length would report nothing.
func TestDecoderRejectsAFlippedLengthBitWithoutFurtherInput(t *testing.T) {
	for bit := range 32 {
		stream := encodeFrames(make([]byte, 100))
		stream[bit/8] ^= 1 << (bit % 8)
		if _, _, err := decodeStream(stream, len(stream)); err == nil {
			t.Errorf("a length with flipped bit=%d was accepted", bit)
		}
	}
}
