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

// PlaintextRejection is a node's response to a client without TLS: a TLS record with
// the fatal alert protocol_version. No HTTP/2 server starts with its first byte.
const PlaintextRejection = "\x15\x03\x03\x00\x02\x02\x46"

var errTLSRequired = errors.New("the node requires TLS, and the client has no TLS directory or configuration")

// RejectionError reports that the two sides of a connection did not accept each
// other. It lasts until a certificate or a setting changes.
type RejectionError struct{ cause error }

func (e *RejectionError) Error() string { return e.cause.Error() }

// GRPCStatus keeps the callers that retry UNAVAILABLE from retrying a rejection.
func (e *RejectionError) GRPCStatus() *status.Status {
	return status.New(codes.Unauthenticated, e.Error())
}

// classifyRejection returns nil for an error that a failure of the network explains.
func classifyRejection(err error) *RejectionError {
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return &RejectionError{fmt.Errorf("the node's certificate is not trusted: %w", err)}
	}
	if _, found := errors.AsType[tls.RecordHeaderError](err); found {
		return &RejectionError{fmt.Errorf("the node does not use TLS: %w", err)}
	}
	// crypto/tls reports a received alert with this operation.
	if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "remote error" {
		return &RejectionError{fmt.Errorf("the node refused the client's certificate: %w", failure.Err)}
	}
	if errors.Is(err, errTLSRequired) {
		return &RejectionError{err}
	}
	return nil
}

// NewDialOptions secures one gRPC channel. getConfig is called for each connection,
// and returns nil for plaintext. After a rejection, unary calls fail with a
// *RejectionError, where gRPC would keep only its text. identity is nil unless it
// is the source of the configurations.
func NewDialOptions(getConfig func() *tls.Config, identity *Credentials) []grpc.DialOption {
	c := &channelCredentials{TransportCredentials: newTransportCredentials(getConfig()), getConfig: getConfig, identity: identity}
	return []grpc.DialOption{grpc.WithTransportCredentials(c), grpc.WithChainUnaryInterceptor(c.reportRejection)}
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
	// rejection is the result of the latest connection.
	rejection atomic.Pointer[RejectionError]
}

func (c *channelCredentials) Clone() credentials.TransportCredentials { return c }

func (c *channelCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := newTransportCredentials(c.getConfig()).ClientHandshake(ctx, authority, socket)
	if err != nil {
		c.rejection.Store(classifyRejection(err))
		return nil, nil, err
	}
	if secured, isTLS := info.(credentials.TLSInfo); isTLS {
		connection = c.identity.EnforcePeerCheck(connection, &secured.State)
	}
	return &unconfirmedConnection{Conn: connection, rejection: &c.rejection}, info, nil
}

func (c *channelCredentials) reportRejection(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, channel, options...)
	if rejection := c.rejection.Load(); rejection != nil && status.Code(err) == codes.Unavailable {
		return rejection
	}
	return err
}

// unconfirmedConnection inspects the first read, because a TLS 1.3 server checks
// the client's certificate after the client's handshake has returned.
type unconfirmedConnection struct {
	net.Conn
	// rejection is nil after the first read.
	rejection *atomic.Pointer[RejectionError]
}

func (c *unconfirmedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.rejection != nil {
		if byteCount > 0 && buffer[0] == PlaintextRejection[0] {
			byteCount, err = 0, errTLSRequired
		}
		c.rejection.Store(classifyRejection(err))
		c.rejection = nil
	}
	return byteCount, err
}
