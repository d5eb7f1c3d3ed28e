package transport

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// MaxFrameBytes is the size limit of one frame.
const MaxFrameBytes = limits.MaxFrameBytes

// A frame and its timing are the payload after this header, with little-endian integers:
//
//	payload length (4) | CRC32C of the payload, seeded with the inverted length (4) | CRC32C of these two fields (4)
//
// The last field keeps the decoder from waiting for the bytes of a corrupt length.
const (
	headerChecksumOffset = 8
	frameHeaderBytes     = 12
)

const (
	minReadBufferBytes = 2 << 10
	maxReadBufferBytes = 64 << 10
	// A large frame's allocation is at most this multiple of the bytes received.
	largeFrameGrowthFactor = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum includes the length, so a run of zeros is not a valid empty frame.
func computeChecksum(frame []byte) uint32 {
	return crc32.Update(^uint32(len(frame)), castagnoliTable, frame)
}

// appendPayload appends a header and a payload that consists of parts.
func appendPayload(stream []byte, parts ...[]byte) []byte {
	start := len(stream)
	stream = append(stream, make([]byte, frameHeaderBytes)...)
	for _, part := range parts {
		stream = append(stream, part...)
	}
	payload := stream[start+frameHeaderBytes:]
	encodeHeader(stream[start:], uint32(len(payload)), computeChecksum(payload))
	return stream
}

func encodeHeader(header []byte, length, payloadChecksum uint32) {
	binary.LittleEndian.PutUint32(header, length)
	binary.LittleEndian.PutUint32(header[4:], payloadChecksum)
	binary.LittleEndian.PutUint32(header[headerChecksumOffset:], computeChecksum(header[:headerChecksumOffset]))
}

// frameDecoder splits a byte stream into frames. The caller alternately reads
// into GetFreeSpace and reports the byte count to Consume.
type frameDecoder struct {
	// deliver must not retain frame.
	deliver func(frame []byte) error

	buffer []byte // received bytes that start at a frame header

	// A frame that does not fit in buffer is read into largeFrame directly.
	largeFrame         []byte
	largeFrameBytes    int
	largeFrameChecksum uint32
}

func newFrameDecoder(deliver func(frame []byte) error) *frameDecoder {
	return &frameDecoder{deliver: deliver, buffer: make([]byte, 0, minReadBufferBytes)}
}

// GetFreeSpace returns a non-empty slice for the next bytes of the stream.
func (d *frameDecoder) GetFreeSpace() []byte {
	if d.largeFrame == nil {
		return d.buffer[len(d.buffer):cap(d.buffer)]
	}
	if len(d.largeFrame) == cap(d.largeFrame) {
		d.growLargeFrame(d.largeFrame)
	}
	return d.largeFrame[len(d.largeFrame):min(cap(d.largeFrame), d.largeFrameBytes)]
}

func (d *frameDecoder) hasPartialFrame() bool { return len(d.buffer) > 0 || d.largeFrame != nil }

func (d *frameDecoder) growLargeFrame(received []byte) {
	if d.largeFrame = bufferpool.GrowLarge(slices.Clip(received), d.largeFrameBytes-len(received)); cap(d.largeFrame) >= d.largeFrameBytes {
		return
	}
	capacity := min(d.largeFrameBytes, max(maxReadBufferBytes, largeFrameGrowthFactor*len(received)))
	d.largeFrame = copyWithCapacity(received, capacity)
}

// Consume delivers the frames that byteCount new bytes complete.
func (d *frameDecoder) Consume(byteCount int) error {
	if d.largeFrame != nil {
		d.largeFrame = d.largeFrame[:len(d.largeFrame)+byteCount]
		if len(d.largeFrame) < d.largeFrameBytes {
			return nil
		}
		frame := d.largeFrame
		d.largeFrame = nil
		defer bufferpool.FreeLarge(frame)
		return d.verifyAndDeliver(slices.Clip(frame), d.largeFrameChecksum)
	}
	data := d.buffer[:len(d.buffer)+byteCount]
	remainder, err := d.deliverBufferedFrames(data)
	if len(data) == cap(data) && cap(data) < maxReadBufferBytes {
		d.buffer = copyWithCapacity(remainder, 2*cap(data))
	} else {
		d.buffer = append(d.buffer[:0], remainder...)
	}
	return err
}

func (d *frameDecoder) deliverBufferedFrames(data []byte) (remainder []byte, err error) {
	for len(data) >= frameHeaderBytes {
		if actual, expected := computeChecksum(data[:headerChecksumOffset]), binary.LittleEndian.Uint32(data[headerChecksumOffset:]); actual != expected {
			return nil, fmt.Errorf("frame header has checksum=%#08x, expected %#08x", actual, expected)
		}
		length, checksum := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
		if length > MaxFrameBytes+timingBytes {
			return nil, fmt.Errorf("frame_bytes=%d exceeds max_frame_bytes=%d", length-timingBytes, MaxFrameBytes)
		}
		frameBytes, received := int(length), data[frameHeaderBytes:]
		if frameBytes > len(received) {
			if frameHeaderBytes+frameBytes <= cap(d.buffer) {
				break
			}
			d.largeFrameBytes, d.largeFrameChecksum = frameBytes, checksum
			d.growLargeFrame(received)
			return nil, nil
		}
		if err := d.verifyAndDeliver(received[:frameBytes:frameBytes], checksum); err != nil {
			return nil, err
		}
		invariants.PoisonBytes(received[:frameBytes])
		data = received[frameBytes:]
	}
	return data, nil
}

func (d *frameDecoder) verifyAndDeliver(frame []byte, expectedChecksum uint32) error {
	if checksum := computeChecksum(frame); checksum != expectedChecksum {
		return fmt.Errorf("frame with frame_bytes=%d has checksum=%#08x, expected %#08x", len(frame), checksum, expectedChecksum)
	}
	return d.deliver(frame)
}

func copyWithCapacity(data []byte, capacity int) []byte {
	return append(make([]byte, 0, capacity), data...)
}
