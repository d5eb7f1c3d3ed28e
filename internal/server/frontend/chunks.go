package frontend

import (
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/chunking"
)

// chunkedResponses are the rows that a stream sends in chunks. requestStream.mutex guards them.
type chunkedResponses struct {
	// isAccepted stays set after a frame with accepts_chunks.
	isAccepted bool
	queue      []queuedFrame
	// unsentBytes is the part of requestStream.unsentBytes that is in no chunk yet. sendChunks runs while it is positive.
	unsentBytes int
	window      chunking.Window
	// hasQueuedChunk is set until the sender has written the latest chunk, so a small response waits for at most one.
	hasQueuedChunk bool
	senderWakeup   wakeup
}

// queueChunkedResponse requires mutex.
func (r *requestStream) queueChunkedResponse(response queuedFrame, framedBytes int) {
	if r.download.unsentBytes == 0 {
		go r.sendChunks()
	}
	r.download.queue = append(r.download.queue, response)
	r.download.unsentBytes += framedBytes
}

// sendChunks encodes and sends the queued responses beside the event loops, until none is left or the stream has failed.
func (r *requestStream) sendChunks() {
	for isFinished := false; !isFinished; {
		responses, byteCount := r.takeChunkedResponses()
		if len(responses) == 0 {
			return
		}
		buffer := mem.DefaultBufferPool().Get(byteCount + frameSpareBytes)
		message := encodedFrame(*buffer)[:0]
		for _, response := range responses {
			message = appendResponse(message, response.large, response.responseBytes)
		}
		isFinished = r.sendMessage(message)
		mem.DefaultBufferPool().Put(buffer)
	}
}

// sendMessage reports whether no other message follows.
func (r *requestStream) sendMessage(message []byte) (isLast bool) {
	chunk := &parakvv1.Chunk{MessageBytes: uint32(len(message))}
	for len(message) > 0 {
		chunk.Data = message
		isLast = r.queueChunk(chunk)
		r.backend.unflushed.flushStreams()
		message, chunk.MessageBytes = message[len(chunk.Data):], 0
	}
	return isLast
}

// takeChunkedResponses returns the responses that share the next message, and its size.
func (r *requestStream) takeChunkedResponses() (taken []queuedFrame, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.download.queue
	for len(queue) > 0 && (len(taken) == 0 || byteCount+queue[0].responseBytes <= chunking.MaxChunkBytes) {
		taken, byteCount = append(taken, queue[0]), byteCount+measureFramedBytes(queue[0].responseBytes)
		queue[0], queue = queuedFrame{}, queue[1:]
	}
	r.download.queue = queue
	return taken, byteCount
}

// queueChunk waits for the window, and cuts chunk.Data to it. It reports whether that was the last chunk.
func (r *requestStream) queueChunk(chunk *parakvv1.Chunk) (isLast bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	download := &r.download
	for r.failure == nil && (download.hasQueuedChunk || r.getChunkBytes() == 0) {
		r.mutex.Unlock()
		select {
		case <-download.senderWakeup:
		case <-time.After(clientStallTimeout):
			r.fail(status.Errorf(codes.ResourceExhausted, "the client has acknowledged no chunk for timeout=%v", clientStallTimeout))
		}
		r.mutex.Lock()
	}
	if r.failure != nil {
		return true
	}
	chunk.Data = chunk.Data[:min(len(chunk.Data), r.getChunkBytes())]
	download.window.RecordChunk(time.Now(), len(chunk.Data))
	download.unsentBytes -= len(chunk.Data)
	download.hasQueuedChunk = true

	r.startFrame()
	frame, fields := &r.queue[len(r.queue)-1], &parakvv1.ResponseFrame{Chunk: chunk}
	frame.encoded, frame.hasChunk = appendMessage(frame.encoded, fields, fields.SizeVT()), true
	r.addUnsentBytes(len(frame.encoded) - len(chunk.Data))
	r.wakeSender()
	return download.unsentBytes == 0
}

// getChunkBytes requires mutex. It ignores the window once the stream reads no further acknowledgement.
func (r *requestStream) getChunkBytes() int {
	if r.protocolError != "" || errors.Is(r.closeCause, io.EOF) {
		return chunking.MaxChunkBytes
	}
	return r.download.window.GetChunkBytes()
}

// handleChunkFields takes the fields of a frame that control the download.
func (r *requestStream) handleChunkFields(frame *decodedFrame) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.download.isAccepted = r.download.isAccepted || frame.acceptsChunks
	if r.download.window.RecordAcknowledgement(time.Now(), frame.receivedChunkBytes) {
		r.download.senderWakeup.notify()
	}
}

// receiveChunk belongs to the receiver. It returns the frame that chunk completes, or nil.
func (r *requestStream) receiveChunk(chunk *parakvv1.Chunk) (*largeFrame, error) {
	if chunk.MessageBytes > 0 || len(chunk.Data) == 0 {
		r.discardUpload()
		if failure := parakvv1.CheckLimit("message_bytes", int(chunk.MessageBytes), parakvv1.MaxMessageBytes); failure != nil {
			return nil, errors.New(failure.Message)
		}
		r.upload, _ = startLargeFrame(int(chunk.MessageBytes), nil)
	}
	upload := r.upload
	if upload == nil || len(chunk.Data) > upload.missingBytes {
		return nil, fmt.Errorf("chunk_bytes=%d exceeds the rest of its message", len(chunk.Data))
	}
	for data := chunk.Data; len(data) > 0; {
		byteCount := copy(upload.getFreeSpace(), data)
		upload.addBytes(byteCount)
		data = data[byteCount:]
	}
	r.account.addBytes(len(chunk.Data))
	r.receivedChunkBytes.Add(uint64(len(chunk.Data)))
	if upload.isIncomplete() || len(chunk.Data) == 0 {
		return nil, nil
	}
	r.discardUpload()
	return upload, nil
}

func (r *requestStream) discardUpload() {
	r.account.addBytes(-r.upload.countReceivedBytes())
	r.upload = nil
}
