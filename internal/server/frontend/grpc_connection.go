package frontend

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// grpcConnection counts the bytes that gRPC has received and not yet decoded. gRPC does not report or limit
// them: it extends a stream's window to a whole message, and the connection's window at each receipt.
type grpcConnection struct {
	net.Conn
	account *bufferAccount
	// These belong to gRPC's reader. unread has left the socket, and openedStreamID is that of the latest HEADERS frame.
	input          frameScanner
	unread         []byte
	openedStreamID uint32
	callCount      atomic.Int64
	// output belongs to gRPC's writer.
	output        frameScanner
	resets        resetFilter
	remoteAddress string
	// activity is shared by the unary and Transact calls without a client ID. Each Multiplex stream has its own.
	activity coordinator.Connection

	mutex sync.Mutex
	// streams has each call's stream until it ends on the wire. gRPC buffers its input until then, also after the call.
	streams map[uint32]*streamInput
}

// streamInput counts the messages of one stream, with their prefixes.
type streamInput struct {
	undecodedBytes int
	upload         *upload
	// onInput may be nil. It runs on gRPC's reader, with the mutex of the connection held.
	onInput func(undecodedBytes int)
}

// streamIDKey is the context key of a call's stream ID.
type streamIDKey struct{}

// accountingCredentials wraps each connection in a grpcConnection.
type accountingCredentials struct {
	credentials.TransportCredentials
	frontend *Frontend
}

func (a accountingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, info, err := a.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	account := a.frontend.openBufferAccount(socket.RemoteAddr(), func(error) { socket.Close() })
	connection := &grpcConnection{Conn: socket, account: account, input: frameScanner{remainingBytes: http2PrefaceBytes}, streams: map[uint32]*streamInput{}}
	connection.remoteAddress = socket.RemoteAddr().String()
	return connection, info, nil
}

// connectionAddress leads from the peer.Peer of a call to its connection.
type connectionAddress struct {
	net.Addr
	connection *grpcConnection
}

func (c *grpcConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// getConnection takes the context of a call.
func getConnection(ctx context.Context) *grpcConnection {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(connectionAddress).connection
}

func (c *grpcConnection) Close() error {
	c.account.close()
	return c.Conn.Close()
}

// Read returns nothing beyond the end of a frame. gRPC starts a call before it reads further,
// so trackCall finds the call's stream in openedStreamID, ahead of its DATA frames.
func (c *grpcConnection) Read(buffer []byte) (byteCount int, err error) {
	input := c.unread
	if len(input) == 0 {
		// The socket repeats an error that comes with bytes.
		if byteCount, err = c.Conn.Read(buffer); byteCount == 0 {
			return 0, err
		}
		input = buffer[:byteCount]
	}
	part := c.input.scanPart(input[:min(len(input), len(buffer))])
	c.resets.observeInput(part)
	switch part.frameType {
	case http2HeadersType:
		c.openedStreamID = part.streamID
	case http2ResetType:
		c.endStream(part.streamID)
	default:
		c.addInput(part.streamID, part.dataBytes)
	}
	if len(c.unread) == 0 {
		c.unread = bytes.Clone(input[part.byteCount:])
	} else {
		c.unread = input[copy(buffer, input[:part.byteCount]):]
	}
	return part.byteCount, nil
}

func (c *grpcConnection) Write(output []byte) (int, error) {
	filtered := c.resets.filterOutput(output, poller.ReadClock())
	for remaining := filtered; len(remaining) > 0; {
		part := c.output.scanPart(remaining)
		if part.frameType == http2ResetType || part.isEndOfStream() {
			c.endStream(part.streamID)
		}
		remaining = remaining[part.byteCount:]
	}
	if _, err := c.Conn.Write(filtered); err != nil {
		return 0, err
	}
	return len(output), nil
}

// trackCall must run on gRPC's reader, as a tap handler does. It returns the context of the call.
func (c *grpcConnection) trackCall(ctx context.Context) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streams[c.openedStreamID] = &streamInput{upload: getUpload(ctx)}
	return context.WithValue(ctx, streamIDKey{}, c.openedStreamID)
}

// addInput takes a negative byteCount for decoded bytes. It ignores a stream that has ended.
func (c *grpcConnection) addInput(streamID uint32, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream := c.streams[streamID]; stream != nil {
		stream.undecodedBytes += byteCount
		c.account.addBytes(byteCount)
		stream.upload.recordSize(stream.undecodedBytes-byteCount, stream.undecodedBytes)
		if byteCount > 0 && stream.onInput != nil {
			stream.onInput(stream.undecodedBytes)
		}
	}
}

// watchInput takes the context of a call.
func (c *grpcConnection) watchInput(ctx context.Context, onInput func(undecodedBytes int)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream := c.streams[ctx.Value(streamIDKey{}).(uint32)]; stream != nil {
		stream.onInput = onInput
	}
}

func (c *grpcConnection) endStream(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream := c.streams[streamID]; stream != nil {
		c.account.addBytes(-stream.undecodedBytes)
		stream.upload.recordSize(stream.undecodedBytes, 0)
		delete(c.streams, streamID)
	}
}

// inputObserver is the stats.Handler that reports each decoded message to its grpcConnection.
type inputObserver struct{}

func (inputObserver) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (inputObserver) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (inputObserver) HandleConn(context.Context, stats.ConnStats)                       {}

func (inputObserver) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if payload, isPayload := event.(*stats.InPayload); isPayload {
		getConnection(ctx).addInput(ctx.Value(streamIDKey{}).(uint32), -payload.WireLength)
	}
}
