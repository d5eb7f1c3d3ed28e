package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// directBufferBytes is the size of a direct stream's read buffer.
const directBufferBytes = 64 << 10

// frameStream carries frames to and from a node, until the connection's context
// ends. One goroutine at a time sends, and one receives.
type frameStream interface {
	// sendFrame takes the bytes of encodeFrame, and does not keep them.
	sendFrame(frame []byte) error
	receiveFrame(frame *parakvv1.ResponseFrame) error
	// hasUnreadBytes may be called by any goroutine. It is false if the stream cannot tell.
	hasUnreadBytes() bool
}

type grpcStream struct{ grpc.ClientStream }

func (c *connection) openGRPCStream(ctx context.Context) (frameStream, error) {
	stream, err := parakvv1.NewKeyValueClient(c.channel).Multiplex(ctx, grpc.ForceCodecV2(frameCodec{}))
	return grpcStream{stream}, err
}

func (s grpcStream) sendFrame(frame []byte) error {
	return s.SendMsg(mem.Copy(frame[parakvv1.DirectFrameHeaderBytes:], mem.DefaultBufferPool()))
}

func (s grpcStream) receiveFrame(frame *parakvv1.ResponseFrame) error { return s.RecvMsg(frame) }

func (grpcStream) hasUnreadBytes() bool { return false }

// directStream saves the goroutine hand-offs of gRPC on both ends.
type directStream struct {
	reader *bufio.Reader
	socket io.Writer
	// tcpSocket is below any TLS.
	tcpSocket net.Conn
	// writer is nil under TLS, whose records cannot be written in part.
	writer nonblockingWriter
}

// nonblockingWriter writes the prefix of data that the socket accepts at once. Its
// calls must not be concurrent.
type nonblockingWriter func(data []byte) (byteCount int)

func (c *connection) openDirectStream(ctx context.Context, config *Config) (frameStream, error) {
	socket, err := c.dialSocket(ctx, c.node.address)
	if err != nil {
		return nil, err
	}
	tcpSocket := socket.(countingSocket).Conn
	context.AfterFunc(ctx, func() { tcpSocket.Close() })
	var writer nonblockingWriter
	if tlsConfig := config.getTLSConfig(); tlsConfig != nil {
		secured := tls.Client(socket, certs.BindConfig(tlsConfig, c.node.address, parakvv1.DirectStreamPreface))
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		socket = config.credentials.EnforcePeerCheck(secured, new(secured.ConnectionState()))
	} else {
		writer = newNonblockingWriter(tcpSocket)
		_, err = io.WriteString(socket, parakvv1.DirectStreamPreface)
	}
	return directStream{reader: bufio.NewReaderSize(socket, directBufferBytes), socket: socket, tcpSocket: tcpSocket, writer: writer}, err
}

func (s directStream) hasUnreadBytes() bool { return hasUnreadBytes(s.tcpSocket) }

func (s directStream) sendFrame(frame []byte) error {
	_, err := s.socket.Write(frame)
	return err
}

// trySendFrame returns frame without the bytes that were written, or nil if none remain.
func (s directStream) trySendFrame(frame *byteBuffer) *byteBuffer {
	if frame == nil {
		return nil
	}
	if byteCount := s.writer(frame.bytes); byteCount < len(frame.bytes) {
		if frame.bytes = frame.bytes[byteCount:]; cap(frame.bytes) <= maxPooledBytes {
			frame.bytes = slices.Clone(frame.bytes) // The pool must not keep the end of a large array.
		}
		return frame
	}
	frame.release()
	return nil
}

func (s directStream) receiveFrame(frame *parakvv1.ResponseFrame) error {
	header, err := s.reader.Peek(parakvv1.DirectFrameHeaderBytes)
	if err != nil {
		return err
	}
	frameBytes := int(binary.BigEndian.Uint32(header))
	if failure := parakvv1.CheckLimit("message_bytes", frameBytes, parakvv1.MaxMessageBytes); failure != nil {
		return errors.New(failure.Message)
	}
	if totalBytes := len(header) + frameBytes; totalBytes <= s.reader.Buffered() {
		// Neither call can fail for buffered bytes.
		encoded, _ := s.reader.Peek(totalBytes)
		defer func() { _, _ = s.reader.Discard(totalBytes) }()
		return frame.UnmarshalVT(encoded[len(header):])
	}
	buffer := mem.DefaultBufferPool().Get(len(header) + frameBytes)
	defer mem.DefaultBufferPool().Put(buffer)
	if _, err := io.ReadFull(s.reader, *buffer); err != nil {
		return err
	}
	return frame.UnmarshalVT((*buffer)[len(header):])
}
