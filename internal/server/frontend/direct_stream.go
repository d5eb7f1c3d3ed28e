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
	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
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

	// input starts at a frame header. It follows largeFrame, unless that is nil.
	input      []byte
	largeFrame *largeFrame
	requests   decodedFrame
	// inputBytes is the part of account that input and largeFrame hold.
	inputBytes int
	// isDecoding is set while a goroutine decodes largeFrame.
	isDecoding atomic.Bool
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
func (f *Frontend) ServeDirectStream(connection net.Conn, caller *access.Caller) {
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
	stream := &directStream{requestStream: requestStream{readingLoop: loop}, poller: b.pollers[loop], requests: decodedFrame{mayAliasChunk: true}}
	if stream.socket, err = stream.poller.Adopt(connection); err != nil {
		return
	}
	stream.account = f.openBufferAccount(connection.RemoteAddr(), stream.socket.End)
	defer stream.account.close()
	stream.client = coordinator.NewClient("", connection.RemoteAddr().String())
	if release, err := stream.open(f, b, caller, stream.scheduleFlush); err == nil {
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

// GetFreeSpace implements poller.Stream.
func (s *directStream) GetFreeSpace() []byte {
	if s.largeFrame.isIncomplete() {
		return s.largeFrame.getFreeSpace()
	}
	s.input = slices.Grow(s.input, max(directBufferBytes/2, len(s.input)/2))
	return s.input[len(s.input):cap(s.input)]
}

// Consume implements poller.Stream.
func (s *directStream) Consume(byteCount int) error {
	if s.protocolError != "" {
		return nil
	}
	s.finishRead(s.decodeFrames(byteCount, func(frame *decodedFrame) { s.submitFrame(frame, false) }))
	return nil
}

// finishRead takes the result of decoding.
func (s *directStream) finishRead(err error) {
	if err != nil {
		s.input, s.requests = nil, decodedFrame{}
		s.reportProtocolError(err)
	} else if s.largeFrame != nil && !s.largeFrame.isIncomplete() && !s.isDecoding.Swap(true) {
		go s.submitLargeFrame(s.largeFrame)
	}
	inputBytes := len(s.input) + s.largeFrame.countReceivedBytes()
	s.account.addBytes(inputBytes - s.inputBytes)
	s.inputBytes = inputBytes
	s.reportProgress(inputBytes)
	s.updateReading()
	s.backend.unflushed.flushStreams()
}

// submitLargeFrame decodes frame beside the loop, and then continues with the input that follows it.
func (s *directStream) submitLargeFrame(frame *largeFrame) {
	requests, err := frame.decodeRequests()
	s.socket.RunBetweenReads(func() {
		s.largeFrame = nil
		if s.isDecoding.Store(false); err != nil {
			s.finishRead(err)
			return
		}
		s.submitFrame(requests, false)
		_ = s.Consume(0) // It reports its errors to the client.
	})
}

// decodeFrames passes each complete frame to submit, which must reset it. It stops at a large frame.
func (s *directStream) decodeFrames(byteCount int, submit func(*decodedFrame)) error {
	if s.largeFrame.isIncomplete() {
		s.largeFrame.addBytes(byteCount)
		return nil
	}
	s.input = s.input[:len(s.input)+byteCount]
	remaining := s.input
	for len(remaining) >= parakvv1.DirectFrameHeaderBytes && s.largeFrame == nil {
		frameBytes, body := int(binary.BigEndian.Uint32(remaining)), remaining[parakvv1.DirectFrameHeaderBytes:]
		if failure := parakvv1.CheckLimit("message_bytes", frameBytes, parakvv1.MaxMessageBytes); failure != nil {
			return errors.New(failure.Message)
		}
		if frameBytes > largeFrameBytes {
			s.largeFrame, remaining = startLargeFrame(frameBytes, body)
			break
		}
		if frameBytes > len(body) {
			break
		}
		if err := s.requests.decodeValidated(body[:frameBytes]); err != nil {
			return err
		}
		if chunk := s.requests.chunk; chunk != nil {
			completed, err := s.receiveChunk(chunk)
			if err != nil {
				return err
			}
			s.largeFrame = completed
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

// updateReading pauses the socket while the stream is at a limit or decodes a large
// frame, so TCP's flow control stops the client.
func (s *directStream) updateReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil && s.isPaused != (s.isAtLimit() || s.isDecoding.Load()) {
		s.isPaused = !s.isPaused
		s.setInputPaused(s.isPaused)
		s.socket.SetReading(!s.isPaused)
	}
}

func (s *directStream) appendFrame(frame encodedFrame) error {
	s.output = append(binary.BigEndian.AppendUint32(s.output, uint32(len(frame))), frame...)
	return nil
}

// flush writes the queued responses without blocking. If one is not yet encoded,
// or the socket does not take them all, a goroutine finishes the flush.
func (s *directStream) flush() {
	for s.needsFlush.Load() && !s.isFlushing.Swap(true) {
		s.needsFlush.Store(false)
		if s.takeQueued() {
			go s.finishFlushInBackground(func() error { return s.sendTaken(s.writeFrame) })
			return
		}
		cause := s.sendTaken(s.appendFrame)
		if remaining := s.writeOutput(s.output, 0); len(remaining) > 0 {
			go s.finishFlushInBackground(func() error { s.writeAll(remaining); return cause })
			return
		}
		s.finishFlush(cause)
	}
}

func (s *directStream) finishFlushInBackground(write func() (cause error)) {
	s.finishFlush(write())
	s.flush()
}

// writeFrame blocks, and does not copy frame.
func (s *directStream) writeFrame(frame encodedFrame) error {
	s.writeAll(binary.BigEndian.AppendUint32(nil, uint32(len(frame))))
	s.writeAll(frame)
	return nil
}

func (s *directStream) writeAll(data []byte) {
	for len(data) > 0 {
		data = s.writeOutput(data, clientStallTimeout)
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
