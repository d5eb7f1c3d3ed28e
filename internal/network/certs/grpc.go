package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

// PlaintextRefusal is a node's answer to a client without TLS: a TLS record with
// the fatal alert protocol_version. No HTTP/2 server starts with its first byte.
const PlaintextRefusal = "\x15\x03\x03\x00\x02\x02\x46"

var errTLSRequired = errors.New("the node requires TLS, and the client has no TLS directory or configuration")

// RefusalError reports that the two sides of a connection did not accept each
// other. It lasts until a certificate or a setting changes.
type RefusalError struct{ cause error }

func (e *RefusalError) Error() string { return e.cause.Error() }

// GRPCStatus keeps the callers that retry UNAVAILABLE from retrying a refusal.
func (e *RefusalError) GRPCStatus() *status.Status {
	return status.New(codes.Unauthenticated, e.Error())
}

// classifyRefusal returns nil for an error that a failure of the network explains.
func classifyRefusal(err error) *RefusalError {
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return &RefusalError{fmt.Errorf("the node's certificate is not trusted: %w", err)}
	}
	if _, found := errors.AsType[tls.RecordHeaderError](err); found {
		return &RefusalError{fmt.Errorf("the node does not use TLS: %w", err)}
	}
	// crypto/tls reports a received alert with this operation.
	if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "remote error" {
		return &RefusalError{fmt.Errorf("the node refused the client's certificate: %w", failure.Err)}
	}
	if errors.Is(err, errTLSRequired) {
		return &RefusalError{err}
	}
	return nil
}

// NewDialOptions secures one gRPC channel. getConfig is called for each connection,
// and returns nil for plaintext. After a refusal, unary calls fail with a
// *RefusalError, where gRPC would keep only its text. identity is nil unless it
// is the source of the configurations.
func NewDialOptions(getConfig func() *tls.Config, identity *Credentials) []grpc.DialOption {
	c := &channelCredentials{TransportCredentials: newTransportCredentials(getConfig()), getConfig: getConfig, identity: identity}
	return []grpc.DialOption{grpc.WithTransportCredentials(c), grpc.WithChainUnaryInterceptor(c.reportRefusal)}
}

func newTransportCredentials(config *tls.Config) credentials.TransportCredentials {
	if config == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(config)
}

type channelCredentials struct {
	credentials.TransportCredentials
	getConfig func() *tls.Config
	identity  *Credentials
	// refusal is the result of the latest connection.
	refusal atomic.Pointer[RefusalError]
}

func (c *channelCredentials) Clone() credentials.TransportCredentials { return c }

func (c *channelCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := newTransportCredentials(c.getConfig()).ClientHandshake(ctx, authority, socket)
	if err != nil {
		c.refusal.Store(classifyRefusal(err))
		return nil, nil, err
	}
	if secured, isTLS := info.(credentials.TLSInfo); isTLS {
		connection = c.identity.EnforcePeerCheck(connection, &secured.State)
	}
	return &unconfirmedConnection{Conn: connection, refusal: &c.refusal}, info, nil
}

func (c *channelCredentials) reportRefusal(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, channel, options...)
	if refusal := c.refusal.Load(); refusal != nil && status.Code(err) == codes.Unavailable {
		return refusal
	}
	return err
}

// unconfirmedConnection inspects the first read, because a TLS 1.3 server checks
// the client's certificate after the client's handshake has returned.
type unconfirmedConnection struct {
	net.Conn
	// refusal is nil after the first read.
	refusal *atomic.Pointer[RefusalError]
}

func (c *unconfirmedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.refusal != nil {
		if byteCount > 0 && buffer[0] == PlaintextRefusal[0] {
			byteCount, err = 0, errTLSRequired
		}
		c.refusal.Store(classifyRefusal(err))
		c.refusal = nil
	}
	return byteCount, err
}
