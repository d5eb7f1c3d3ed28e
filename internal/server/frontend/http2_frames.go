package frontend

import (
	"encoding/binary"
	"slices"
)

// The framing of HTTP/2. A header has a length of 3 bytes, a type, flags and a stream ID.
const (
	http2PrefaceBytes      = 24
	http2HeaderBytes       = 9
	http2ResetPayloadBytes = 4

	http2DataType         = 0
	http2HeadersType      = 1
	http2ResetType        = 3
	http2ContinuationType = 9

	http2EndStreamFlag  = 0x1
	http2EndHeadersFlag = 0x4
	http2PaddedFlag     = 0x8
)

// framePart is consecutive bytes of one HTTP/2 frame.
type framePart struct {
	// streamID is zero for the preface, and while the header is incomplete.
	streamID         uint32
	frameType, flags byte
	byteCount        int
	// The sum of dataBytes over the parts of a DATA frame is its payload without padding.
	dataBytes int
}

func (p framePart) isEndOfStream() bool {
	return (p.frameType == http2DataType || p.frameType == http2HeadersType) && p.flags&http2EndStreamFlag != 0
}

// decodeFrameHeader takes at least http2HeaderBytes.
func decodeFrameHeader(header []byte) (frame framePart, payloadBytes int) {
	frame = framePart{frameType: header[3], flags: header[4], streamID: binary.BigEndian.Uint32(header[5:]) &^ (1 << 31)}
	return frame, int(binary.BigEndian.Uint32(header) >> 8)
}

func encodeHTTP2Frame(frameType, flags byte, streamID uint32, payload []byte) []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:]
	return slices.Concat(length, binary.BigEndian.AppendUint32([]byte{frameType, flags}, streamID), payload)
}

// frameScanner follows the frames of one direction of an HTTP/2 connection, without buffering them.
type frameScanner struct {
	header      [http2HeaderBytes]byte
	headerBytes int
	// frame has the fields of the latest header, and remainingBytes precede the next.
	frame          framePart
	remainingBytes int
	// isPadLengthNext is set before the first byte of a padded DATA frame.
	isPadLengthNext bool
}

// scanPart consumes a prefix of the non-empty input.
func (s *frameScanner) scanPart(input []byte) framePart {
	if s.remainingBytes == 0 {
		return s.scanHeader(input)
	}
	part := s.frame
	part.byteCount = min(s.remainingBytes, len(input))
	if s.remainingBytes -= part.byteCount; part.frameType == http2DataType {
		part.dataBytes = part.byteCount
	}
	if s.isPadLengthNext {
		part.dataBytes, s.isPadLengthNext = part.dataBytes-1-int(input[0]), false
	}
	return part
}

func (s *frameScanner) scanHeader(input []byte) (part framePart) {
	byteCount := copy(s.header[s.headerBytes:], input)
	if s.headerBytes += byteCount; s.headerBytes == http2HeaderBytes {
		part, s.remainingBytes = decodeFrameHeader(s.header[:])
		s.frame, s.headerBytes = part, 0
		s.isPadLengthNext = part.frameType == http2DataType && part.flags&http2PaddedFlag != 0
	}
	part.byteCount = byteCount
	return part
}
