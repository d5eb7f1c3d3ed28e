package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/mem"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/chunking"
)

// upload is the large requests of a connection. They leave in chunks, one request after
// another, and all other calls overtake them. The connection's mutex guards it.
type upload struct {
	// calls also has the later steps of their transactions.
	calls []*call
	// started is the call whose first sentBytes have left. It is sent with its last chunk, and can be dropped until then.
	started   *call
	sentBytes int
	window    chunking.Window
}

// moveToUpload reports whether next leaves in chunks. It requires mutex.
func (c *connection) moveToUpload(next *call) bool {
	isEarlierStep := func(other *call) bool { return bytes.Equal(other.transactionID, next.transactionID) }
	if !c.acceptsChunks || (next.countLargeBytes() == 0 && (!next.isStep || !slices.ContainsFunc(c.upload.calls, isEarlierStep))) {
		return false
	}
	c.upload.calls = append(c.upload.calls, next)
	c.wakeSender()
	return true
}

func (u *upload) removeFirstCall() {
	u.calls[0], u.calls, u.started, u.sentBytes = nil, u.calls[1:], nil, 0
}

// takeChunk returns the frame of the next chunk, or nil.
func (c *connection) takeChunk() *byteBuffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	u := &c.upload
	for len(u.calls) > 0 && u.window.GetChunkBytes() > 0 {
		call, now := u.calls[0], time.Now()
		if call.state == callDropped || call.isOverdue(now) {
			wasStarted := u.started != nil
			u.removeFirstCall()
			c.dropCall(call)
			if wasStarted {
				return encodeFields(&parakvv1.RequestFrame{Chunk: &parakvv1.Chunk{}}) // The node discards its part.
			}
			continue
		}
		message := call.buildFrame()[parakvv1.DirectFrameHeaderBytes:]
		chunk := &parakvv1.Chunk{Data: message[u.sentBytes:min(u.sentBytes+u.window.GetChunkBytes(), len(message))]}
		if u.started == nil {
			u.started, chunk.MessageBytes = call, uint32(len(message))
		}
		u.sentBytes += len(chunk.Data)
		u.window.RecordChunk(now, len(chunk.Data))
		frame := encodeFields(&parakvv1.RequestFrame{Chunk: chunk})
		if u.sentBytes == len(message) {
			u.removeFirstCall()
			c.markSent(call, now)
			call.encoded.release()
			call.encoded = nil
		}
		return frame
	}
	return nil
}

// download is the message whose chunks are arriving. It belongs to the receiver.
type download struct {
	// message is nil, or a pooled buffer of which receivedBytes are filled.
	message       *[]byte
	receivedBytes int
}

// receiveChunk returns the message that chunk completes, or nil.
func (c *connection) receiveChunk(chunk *parakvv1.Chunk) (*[]byte, error) {
	if chunk.MessageBytes > 0 {
		c.download = download{message: mem.DefaultBufferPool().Get(int(min(chunk.MessageBytes, parakvv1.MaxMessageBytes)))}
	}
	message := c.download.message
	if message == nil || len(chunk.Data) > len(*message)-c.download.receivedBytes {
		return nil, fmt.Errorf("chunk_bytes=%d exceeds the rest of its message", len(chunk.Data))
	}
	c.download.receivedBytes += copy((*message)[c.download.receivedBytes:], chunk.Data)
	c.mutex.Lock()
	c.receivedChunkBytes, c.needsAcknowledgement = c.receivedChunkBytes+uint64(len(chunk.Data)), true
	c.mutex.Unlock()
	c.wakeSender()
	if c.download.receivedBytes < len(*message) {
		return nil, nil
	}
	c.download = download{}
	return message, nil
}

// decodeDownload runs beside the receiver, because a page of rows takes milliseconds.
func (c *connection) decodeDownload(message *[]byte) {
	defer mem.DefaultBufferPool().Put(message)
	var frame parakvv1.ResponseFrame
	if err := frame.UnmarshalVT(*message); err != nil {
		c.cancel(fmt.Errorf("decode a chunked response: %w", err))
		return
	}
	c.completeCalls(frame.Responses, nil)
}

// listUnsentCalls requires mutex.
func (c *connection) listUnsentCalls() []*call { return slices.Concat(c.upload.calls, c.queue) }
