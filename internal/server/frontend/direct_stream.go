package frontend

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	// directBufferBytes is the size to which a direct stream's buffers shrink.
	directBufferBytes = 64 << 10
	// clientStallTimeout ends a stream whose client accepts no bytes for that long.
	clientStallTimeout = time.Minute
)

// directStream serves the frames of Multiplex without gRPC. An event loop reads
// the requests and the loops write the responses, so no goroutine is woken
// unless the client falls behind.
type directStream struct {
	requestStream
	socket *poller.Socket
	poller *poller.Poller

	// input starts at a frame header.
	input    []byte
	requests decodedFrame
	// requestStream.mutex guards isPaused.
	isPaused bool

	// needsFlush is set from a call of wakeSender until the next flush starts.
	// Whoever sets isFlushing owns output.
	needsFlush, isFlushing atomic.Bool
	output                 []byte
}

// unflushedStreams has the streams with queued responses. Each loop flushes them
// after its batch, so the responses of a batch share a write.
type unflushedStreams struct {
	count   atomic.Int32
	mutex   sync.Mutex
	streams []*directStream
}

func (u *unflushedStreams) addStream(stream *directStream) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.streams = append(u.streams, stream)
	u.count.Add(1)
}

func (u *unflushedStreams) flushStreams() {
	for u.count.Load() > 0 {
		var stream *directStream
		u.mutex.Lock()
		if last := len(u.streams) - 1; last >= 0 {
			stream, u.streams[last], u.streams = u.streams[last], nil, u.streams[:last]
			u.count.Add(-1)
		}
		u.mutex.Unlock()
		if stream != nil {
			stream.flush()
		}
	}
}

// ServeDirectStream returns when the stream on connection has ended.
func (f *Frontend) ServeDirectStream(connection net.Conn, role certs.Role) {
	f.directStreamCount.Add(1)
	defer f.directStreamCount.Add(-1)
	b, err := f.GetBackend()
	if err != nil {
		return
	}
	b.socketUsers.RLock()
	defer b.socketUsers.RUnlock()
	if b.ctx.Err() != nil {
		return
	}
	loop := int(f.directStreamSerial.Add(1) % int64(len(b.pollers)))
	stream := &directStream{requestStream: requestStream{readingLoop: loop}, poller: b.pollers[loop]}
	if stream.socket, err = stream.poller.Adopt(connection); err != nil {
		return
	}
	if release, err := stream.open(f, b, role, stream.scheduleFlush); err == nil {
		defer release()
		defer stream.rollBackOpenTransactions()
		stream.socket.Start(stream)
		cause := stream.socket.WaitUntilEnded()
		stream.fail(cause)
		f.Logger.Debug("direct stream ended", "cause", cause)
	}
	stream.socket.Close()
}

// scheduleFlush needs no wake-up for a response, which comes from a loop.
func (s *directStream) scheduleFlush() {
	if s.failure != nil {
		s.socket.End(s.failure)
		return
	}
	if !s.needsFlush.Swap(true) {
		s.backend.unflushed.addStream(s)
	}
	if s.closeCause != nil {
		s.poller.Wake()
	}
}

// GetFreeSpace implements poller.Stream. A large frame's buffer grows only as its bytes arrive.
func (s *directStream) GetFreeSpace() []byte {
	s.input = slices.Grow(s.input, max(directBufferBytes/2, len(s.input)/2))
	return s.input[len(s.input):cap(s.input)]
}

// Consume implements poller.Stream.
func (s *directStream) Consume(byteCount int) error {
	if s.protocolError != "" {
		return nil
	}
	if err := s.decodeFrames(byteCount, func(frame *decodedFrame) { s.submitFrame(frame, false) }); err != nil {
		s.input, s.requests = nil, decodedFrame{}
		s.reportProtocolError(err)
	}
	s.updateReading()
	s.backend.unflushed.flushStreams()
	return nil
}

// decodeFrames passes each complete frame to submit, which must reset it.
func (s *directStream) decodeFrames(byteCount int, submit func(*decodedFrame)) error {
	s.input = s.input[:len(s.input)+byteCount]
	remaining := s.input
	for len(remaining) >= parakvv1.DirectFrameHeaderBytes {
		frameBytes, body := int(binary.BigEndian.Uint32(remaining)), remaining[parakvv1.DirectFrameHeaderBytes:]
		if failure := parakvv1.CheckLimit("message_bytes", frameBytes, parakvv1.MaxMessageBytes); failure != nil {
			return errors.New(failure.Message)
		}
		if frameBytes > len(body) {
			break
		}
		if failure := parakvv1.ValidateRequestFrame(body[:frameBytes]); failure != nil {
			return errors.New(failure.Message)
		}
		if err := s.requests.UnmarshalVT(body[:frameBytes]); err != nil {
			return err
		}
		submit(&s.requests)
		remaining = body[frameBytes:]
	}
	if len(remaining) < len(s.input) {
		s.input = append(shrinkBuffer(s.input), remaining...)
	}
	return nil
}

func shrinkBuffer(buffer []byte) []byte {
	if cap(buffer) > 2*directBufferBytes {
		return nil
	}
	return buffer[:0]
}

// updateReading pauses the socket while the stream is at a limit, so TCP's flow
// control stops the client.
func (s *directStream) updateReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil && s.isPaused != s.isAtLimit() {
		s.isPaused = !s.isPaused
		s.socket.SetReading(!s.isPaused)
	}
}

func (s *directStream) appendFrame(frame encodedFrame) error {
	s.output = append(binary.BigEndian.AppendUint32(s.output, uint32(len(frame))), frame...)
	return nil
}

// flush writes the queued responses without blocking. If the socket does not
// take them all, a goroutine finishes the flush.
func (s *directStream) flush() {
	for s.needsFlush.Load() && !s.isFlushing.Swap(true) {
		s.needsFlush.Store(false)
		cause := s.sendQueued(s.appendFrame)
		remaining := s.writeOutput(s.output, 0)
		if len(remaining) == 0 {
			s.finishFlush(cause)
			continue
		}
		go func() {
			for len(remaining) > 0 {
				remaining = s.writeOutput(remaining, clientStallTimeout)
			}
			s.finishFlush(cause)
			s.flush()
		}()
		return
	}
}

// writeOutput returns the bytes that remain. After an error it drops them.
func (s *directStream) writeOutput(data []byte, timeout time.Duration) []byte {
	if len(data) == 0 {
		return nil
	}
	byteCount, err := s.socket.Write(data, timeout)
	if err != nil {
		s.socket.End(err)
		return nil
	}
	return data[byteCount:]
}

func (s *directStream) finishFlush(cause error) {
	if cause != nil {
		s.socket.End(io.EOF)
	}
	s.output = shrinkBuffer(s.output)
	s.updateReading()
	s.isFlushing.Store(false)
}
