package client

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// directBufferBytes is the size of each buffer of a direct stream.
const directBufferBytes = 64 << 10

// frameStream carries frames to and from a node, until the connection's context
// ends. One goroutine sends, and one receives.
type frameStream interface {
	// sendFrame frees frame.
	sendFrame(frame mem.Buffer) error
	receiveFrame(frame *parakvv1.ResponseFrame) error
}

type grpcStream struct{ grpc.ClientStream }

func (c *connection) openGRPCStream() (frameStream, error) {
	stream, err := parakvv1.NewKeyValueClient(c.channel).Multiplex(c.ctx, grpc.ForceCodecV2(frameCodec{}))
	return grpcStream{stream}, err
}

func (s grpcStream) sendFrame(frame mem.Buffer) error                 { return s.SendMsg(frame) }
func (s grpcStream) receiveFrame(frame *parakvv1.ResponseFrame) error { return s.RecvMsg(frame) }

// directStream saves the goroutine hand-offs of gRPC on both ends.
type directStream struct {
	reader *bufio.Reader
	writer *bufio.Writer
}

func (c *connection) openDirectStream(config *Config) (frameStream, error) {
	socket, err := c.dialSocket(c.ctx, c.node.address)
	if err != nil {
		return nil, err
	}
	if tlsConfig := config.getTLSConfig(); tlsConfig != nil {
		secured := tls.Client(socket, certs.BindConfig(tlsConfig, c.node.address, parakvv1.DirectStreamPreface))
		if err := secured.HandshakeContext(c.ctx); err != nil {
			return nil, err
		}
		socket = config.credentials.EnforcePeerCheck(secured, new(secured.ConnectionState()))
	} else {
		_, err = io.WriteString(socket, parakvv1.DirectStreamPreface)
	}
	return directStream{reader: bufio.NewReaderSize(socket, directBufferBytes), writer: bufio.NewWriterSize(socket, directBufferBytes)}, err
}

func (s directStream) sendFrame(frame mem.Buffer) error {
	defer frame.Free()
	// The writer keeps its first error for Flush.
	_, _ = s.writer.Write(binary.BigEndian.AppendUint32(s.writer.AvailableBuffer(), uint32(frame.Len())))
	_, _ = s.writer.Write(frame.ReadOnlyData())
	return s.writer.Flush()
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
	buffer := mem.DefaultBufferPool().Get(len(header) + frameBytes)
	defer mem.DefaultBufferPool().Put(buffer)
	if _, err := io.ReadFull(s.reader, *buffer); err != nil {
		return err
	}
	return frame.UnmarshalVT((*buffer)[len(header):])
}
