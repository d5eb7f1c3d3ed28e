package frontend

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// resetDelay lets a proxy forward a status before the reset that stops its upload.
const resetDelay = time.Second

// expiredStatusBlock is a header block of literals that leaves the HPACK table of gRPC's encoder unchanged.
var expiredStatusBlock = func() []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":status", "200"}, {"content-type", "application/grpc"},
		{"grpc-status", strconv.Itoa(int(codes.DeadlineExceeded))}, {"grpc-message", "the deadline of the call has passed"},
	} {
		// A bytes.Buffer returns no error.
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return block.Bytes()
}()

// resetFilter rewrites two resets of gRPC's server, which has no setting for them. It replaces the reset of an expired
// call with a status, because nginx counts it as a failure of the node. It delays the reset after a status, because
// HAProxy then discards that status, and omits it once the client has closed the stream. The zero value is ready.
type resetFilter struct {
	// These belong to gRPC's writer. incompleteFrame is the start of a header or of a reset, and payloadBytes precede the next header.
	incompleteFrame []byte
	payloadBytes    int
	delayedResets   []delayedReset

	mutex sync.Mutex
	// streams has each stream that the client regards as open.
	streams      map[uint32]streamState
	lastStreamID uint32
}

type streamState struct{ hasRequestEnded, hasResponseHeaders, hasStatus bool }

type delayedReset struct {
	streamID uint32
	dueAt    time.Duration
}

// observeInput takes each part of the client's frames before gRPC does.
func (f *resetFilter) observeInput(part framePart) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if part.frameType == http2HeadersType && part.streamID > f.lastStreamID {
		if f.streams == nil {
			f.streams = map[uint32]streamState{}
		}
		f.streams[part.streamID], f.lastStreamID = streamState{}, part.streamID
	}
	if part.frameType == http2ResetType {
		delete(f.streams, part.streamID)
	} else if part.isEndOfStream() {
		f.updateStream(part.streamID, func(state *streamState) { state.hasRequestEnded = true })
	}
}

// updateStream requires mutex, and ignores a closed stream.
func (f *resetFilter) updateStream(streamID uint32, update func(*streamState)) {
	state, isOpen := f.streams[streamID]
	if update(&state); isOpen && (!state.hasRequestEnded || !state.hasStatus) {
		f.streams[streamID] = state
	} else {
		delete(f.streams, streamID)
	}
}

// filterOutput returns the bytes to send instead of output, which may end within a frame. A delayed reset leaves with
// later output: an upload causes window updates, and an idle connection has keepalive pings.
func (f *resetFilter) filterOutput(output []byte, now time.Duration) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.incompleteFrame) > 0 {
		output, f.incompleteFrame = append(f.incompleteFrame, output...), nil
	}
	// filtered replaces output[:copiedBytes].
	var filtered []byte
	copiedBytes, offset := 0, f.payloadBytes
	for offset+http2HeaderBytes <= len(output) {
		frame, payloadBytes := decodeFrameHeader(output[offset:])
		endOffset := offset + http2HeaderBytes + payloadBytes
		isReset := frame.frameType == http2ResetType && payloadBytes == http2ResetPayloadBytes
		if isReset && endOffset > len(output) {
			break
		}
		var inserted []byte
		if frame.frameType != http2ContinuationType {
			inserted = f.takeDueResets(now)
		}
		if isReset {
			code := http2.ErrCode(binary.BigEndian.Uint32(output[offset+http2HeaderBytes:]))
			filtered = append(append(append(filtered, output[copiedBytes:offset]...), inserted...), f.replaceReset(frame.streamID, code, now)...)
			copiedBytes = endOffset
		} else if len(inserted) > 0 {
			filtered, copiedBytes = append(append(filtered, output[copiedBytes:offset]...), inserted...), offset
		}
		if frame.frameType == http2HeadersType {
			f.updateStream(frame.streamID, func(state *streamState) { state.hasResponseHeaders, state.hasStatus = true, frame.isEndOfStream() })
		}
		offset = endOffset
	}
	f.payloadBytes = max(offset-len(output), 0)
	offset = min(offset, len(output))
	f.incompleteFrame = slices.Clone(output[offset:])
	if len(filtered) == 0 {
		return output[copiedBytes:offset]
	}
	return append(filtered, output[copiedBytes:offset]...)
}

// replaceReset requires mutex, and returns the frames to send now. gRPC uses CANCEL only at a deadline, and NO_ERROR only after a status.
func (f *resetFilter) replaceReset(streamID uint32, code http2.ErrCode, now time.Duration) (frames []byte) {
	state, isOpen := f.streams[streamID]
	switch {
	case code == http2.ErrCodeCancel && isOpen && !state.hasResponseHeaders:
		frames = encodeHTTP2Frame(http2HeadersType, http2EndStreamFlag|http2EndHeadersFlag, streamID, expiredStatusBlock)
		f.updateStream(streamID, func(state *streamState) { state.hasResponseHeaders, state.hasStatus = true, true })
	case (code != http2.ErrCodeCancel && code != http2.ErrCodeNo) || (isOpen && !state.hasStatus):
		delete(f.streams, streamID)
		return encodeReset(streamID, code)
	}
	if _, isOpen = f.streams[streamID]; isOpen {
		f.delayedResets = append(f.delayedResets, delayedReset{streamID, now + resetDelay})
	}
	return frames
}

// takeDueResets requires mutex.
func (f *resetFilter) takeDueResets(now time.Duration) (frames []byte) {
	for ; len(f.delayedResets) > 0 && f.delayedResets[0].dueAt <= now; f.delayedResets = f.delayedResets[1:] {
		streamID := f.delayedResets[0].streamID
		if _, isOpen := f.streams[streamID]; isOpen {
			delete(f.streams, streamID)
			frames = append(frames, encodeReset(streamID, http2.ErrCodeNo)...)
		}
	}
	return frames
}

func encodeReset(streamID uint32, code http2.ErrCode) []byte {
	return encodeHTTP2Frame(http2ResetType, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(code)))
}
