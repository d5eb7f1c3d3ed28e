package adminclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/tcpdial"
)

// callTimeout bounds a status call, because a paused node accepts connections
// and never responds.
const callTimeout = 2 * time.Second

// connectParameters replaces gRPC's backoff of 1 s to 2 minutes, so that a
// restarted node is noticed quickly.
var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond},
	MinConnectTimeout: 5 * time.Second,
}

// keepaliveParameters replace a connection that a proxy has stopped forwarding. gRPC pings
// only during calls, and permits no shorter Time.
var keepaliveParameters = keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}

// Pool holds one connection per node address. The zero value is ready for use.
type Pool struct {
	// Credentials must be set before the first call. Nil is plaintext.
	Credentials *certs.Credentials
	// Dial replaces TCP unless it is nil, so that a test can run in virtual time.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// resolver is nil except in tests.
	resolver *net.Resolver
	// clusterID is zero until BindCluster.
	clusterID atomic.Uint64
	// relay is nil until DescribeMembers finds that the members are unreachable.
	relay atomic.Pointer[relayRoute]

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
	// openConnections includes replaced ones, which callers may still use.
	openConnections []*grpc.ClientConn
}

// IsDenied reports whether a node rejected the certificate or its role, which no retry changes.
func IsDenied(err error) bool {
	code := status.Code(err)
	return code == codes.Unauthenticated || code == codes.PermissionDenied
}

// TLSRejections has the addresses at which the attempts of one call failed TLS authentication.
type TLSRejections map[string]struct{}

// RecordIfMinority reports whether err is such a failure, and at most half of addressCount nodes
// have had one. It may then be the fault of those nodes, so the call should try another.
func (r TLSRejections) RecordIfMinority(address string, err error, addressCount int) bool {
	if status.Code(err) != codes.Unauthenticated {
		return false
	}
	r[address] = struct{}{}
	return 2*len(r) <= addressCount
}

// Close closes every connection.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.openConnections {
		connection.Close()
	}
	p.connections, p.openConnections = nil, nil
}

// GetConnection returns the connection to address. The Pool owns it.
func (p *Pool) GetConnection(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection, found := p.connections[address]; found {
		return connection, nil
	}
	connection, err := p.createConnection(address, 0)
	if err == nil {
		p.storeConnection(address, connection)
	}
	return connection, err
}

// StartTimeout is context.WithTimeout for calls to addresses. The timeout starts once their host
// names have been looked up, so that a slow name server does not count as a silent node.
func (p *Pool) StartTimeout(ctx context.Context, timeout time.Duration, addresses ...string) (context.Context, context.CancelFunc) {
	tcpdial.WaitForNames(ctx, p.resolver, addresses...)
	return context.WithTimeout(ctx, timeout)
}

// createConnection passes addressIndex to tcpdial.DialFromIndex.
func (p *Pool) createConnection(address string, addressIndex int) (*grpc.ClientConn, error) {
	options := append(certs.NewDialOptions(p.getTLSConfig, p.Credentials), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if p.Dial != nil {
			return p.Dial(ctx, address)
		}
		return tcpdial.DialFromIndex(ctx, &net.Dialer{Resolver: p.resolver}, address, addressIndex)
	}))
	connection, err := grpc.NewClient(tcpdial.FormatGRPCTarget(address),
		append(options, grpc.WithChainUnaryInterceptor(p.makeRelayInterceptor(address), p.attachClusterID),
			grpc.WithConnectParams(connectParameters), grpc.WithKeepaliveParams(keepaliveParameters), grpc.WithNoProxy())...)
	if err != nil {
		return nil, fmt.Errorf("address=%q: %w", address, err)
	}
	return connection, nil
}

// storeConnection requires mutex.
func (p *Pool) storeConnection(address string, connection *grpc.ClientConn) {
	if p.connections == nil {
		p.connections = map[string]*grpc.ClientConn{}
	}
	p.connections[address] = connection
	if !slices.Contains(p.openConnections, connection) {
		p.openConnections = append(p.openConnections, connection)
	}
}

func (p *Pool) getTLSConfig() *tls.Config {
	if p.Credentials == nil {
		return nil
	}
	return p.Credentials.NewClientConfig()
}

// CallNode runs call on the connection to address. Its error names the address.
func (p *Pool) CallNode(address string, call func(*grpc.ClientConn) error) error {
	connection, err := p.GetConnection(address)
	if err == nil {
		err = call(connection)
	}
	if err != nil {
		return fmt.Errorf("node at %s: %w", address, err)
	}
	return nil
}

// CallEach runs call concurrently for every address and returns the errors in
// the order of addresses.
func (p *Pool) CallEach(addresses []string, call func(index int, connection *grpc.ClientConn) error) []error {
	failures := make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			failures[index] = p.CallNode(address, func(connection *grpc.ClientConn) error { return call(index, connection) })
		})
	}
	group.Wait()
	return failures
}
