package frontend

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// maxCallInputBytes is what gRPC can buffer for one call: an incomplete message, and a window behind it.
const maxCallInputBytes = parakvv1.MaxMessageBytes + flowControlBytes

// grpcConnection counts the bytes that gRPC has received and not yet decoded. gRPC does not report or limit
// them: it extends a stream's window to a whole message, and the connection's window at each receipt.
type grpcConnection struct {
	net.Conn
	account *bufferAccount
	// frames belongs to the reader.
	frames dataFrameCounter

	mutex sync.Mutex
	// receivedBytes counts the payload of all DATA frames.
	receivedBytes int64
	// inputBytes includes what gRPC has discarded with a cancelled call, until too few calls remain to hold that much.
	inputBytes, callCount int
}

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
	return &grpcConnection{Conn: socket, account: account, frames: dataFrameCounter{remainingBytes: http2PrefaceBytes}}, info, nil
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

func (c *grpcConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.updateInput(c.frames.countPayloadBytes(buffer[:byteCount]), 0)
	return byteCount, err
}

// updateInput takes negative numbers for decoded bytes and ended calls.
func (c *grpcConnection) updateInput(addedBytes, addedCallCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousBytes := c.inputBytes
	c.receivedBytes += int64(max(addedBytes, 0))
	if c.inputBytes, c.callCount = max(c.inputBytes+addedBytes, 0), c.callCount+addedCallCount; addedBytes > 0 || addedCallCount < 0 {
		// The calls of the latest read may not have started yet.
		c.inputBytes = min(c.inputBytes, c.callCount*maxCallInputBytes+addedBytes)
	}
	c.account.addBytes(c.inputBytes - previousBytes)
}

func (c *grpcConnection) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.callCount > 0
}

// makeUploadDetector returns a function that reports whether bytes are undecoded, and some have arrived since its previous call.
func (c *grpcConnection) makeUploadDetector() func() bool {
	var previousBytes int64
	return func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isUploading := c.inputBytes > 0 && c.receivedBytes > previousBytes
		previousBytes = c.receivedBytes
		return isUploading
	}
}

// inputObserver is the stats.Handler that reports each decoded message to its grpcConnection.
type inputObserver struct{}

func (inputObserver) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (inputObserver) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (inputObserver) HandleConn(context.Context, stats.ConnStats)                       {}

func (inputObserver) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if payload, isPayload := event.(*stats.InPayload); isPayload {
		getConnection(ctx).updateInput(-payload.WireLength, 0)
	}
}

// The framing of HTTP/2. A header starts with a length of 3 bytes and a type.
const (
	http2PrefaceBytes = 24
	http2HeaderBytes  = 9
	http2DataType     = 0
)

// dataFrameCounter follows the frames of an HTTP/2 client.
type dataFrameCounter struct {
	header      [http2HeaderBytes]byte
	headerBytes int
	// remainingBytes precede the next header.
	remainingBytes int
	isData         bool
}

// countPayloadBytes returns how many of the next bytes, input, are the payload of DATA frames.
func (d *dataFrameCounter) countPayloadBytes(input []byte) (payloadBytes int) {
	for len(input) > 0 {
		skippedBytes := min(d.remainingBytes, len(input))
		if d.remainingBytes -= skippedBytes; d.isData {
			payloadBytes += skippedBytes
		}
		copiedBytes := copy(d.header[d.headerBytes:], input[skippedBytes:])
		if d.headerBytes, input = d.headerBytes+copiedBytes, input[skippedBytes+copiedBytes:]; d.headerBytes == http2HeaderBytes {
			d.headerBytes, d.remainingBytes, d.isData = 0, int(d.header[0])<<16|int(d.header[1])<<8|int(d.header[2]), d.header[3] == http2DataType
		}
	}
	return payloadBytes
}
