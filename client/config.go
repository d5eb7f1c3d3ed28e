package client

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// CommitProtocol selects how a transaction commits.
type CommitProtocol int

const (
	// CommitProtocolParallel commits in one consensus round.
	CommitProtocolParallel CommitProtocol = iota
	// CommitProtocolTwoRound replicates the writes and then the commit record.
	// It exists to measure what the parallel protocol saves.
	CommitProtocolTwoRound
)

const (
	defaultSilenceTimeout     = 400 * time.Millisecond
	defaultMaxConcurrentCalls = 65_536
	minConfigTimeout          = time.Millisecond
)

// Config configures a DB. Only Endpoints is required.
type Config struct {
	// Endpoints are HOST:PORT addresses of nodes of one cluster.
	Endpoints []string
	// Zone is the zone whose nodes get the requests while one of them responds.
	Zone string
	// Name labels this client's transactions in `parakv transaction list`. It has at most
	// 128 bytes. The default is the file name of the program.
	Name string
	// DisableDiscovery restricts the client to Endpoints.
	DisableDiscovery bool
	// DisableDirectStream sends requests through gRPC instead of the node's faster
	// direct stream. Set it if a gRPC proxy is in front of the nodes.
	DisableDirectStream bool
	// TLSDirectory holds ca.crt, tls.crt and tls.key from `parakv cert issue`. Each
	// new connection reads them again, so a renewal needs no restart.
	TLSDirectory string
	// TLS is the alternative to TLSDirectory for certificates that are not in
	// files. The server needs the role node here too. Without either,
	// the connections are plaintext.
	TLS            *tls.Config
	CommitProtocol CommitProtocol
	// RequestTimeout limits a call, retries included, if its context has no
	// deadline. The default is 10 seconds.
	RequestTimeout time.Duration
	// TransactionTimeout limits an interactive transaction, and RunTransaction
	// as a whole if its context has no deadline. The default is 30 seconds.
	TransactionTimeout time.Duration
	// IdleTimeout is the longest pause between the calls of an interactive
	// transaction. The default is 5 seconds.
	IdleTimeout time.Duration
	// SilenceTimeout is how long a node may send nothing, despite a ping, before
	// its requests fail over. It must be well above the network round trip time.
	// The default is 400 milliseconds.
	SilenceTimeout time.Duration
	// MaxConcurrentCalls is the number of calls in progress above which a new one
	// fails with ErrOverloaded. Without a limit, an overloaded process queues calls
	// until they expire. The default, 65,536, covers a stall of 1 s at that many calls/s.
	MaxConcurrentCalls int

	// resolver and dialOverride are nil except in tests.
	resolver     *net.Resolver
	dialOverride dialFunc
	// credentials is loaded from TLSDirectory.
	credentials *certs.Credentials
	// RestoreID is for `parakv restore`. A client that sets it is served only while
	// the cluster is closed for that restore, and any other only while it is open.
	RestoreID uint64
}

func (c *Config) applyDefaults() {
	c.Name = cmp.Or(c.Name, getProgramName())
	c.RequestTimeout = cmp.Or(c.RequestTimeout, parakvv1.DefaultRequestTimeout)
	c.TransactionTimeout = cmp.Or(c.TransactionTimeout, parakvv1.DefaultTransactionTimeout)
	c.IdleTimeout = cmp.Or(c.IdleTimeout, parakvv1.DefaultIdleTimeout)
	c.SilenceTimeout = cmp.Or(c.SilenceTimeout, defaultSilenceTimeout)
	c.MaxConcurrentCalls = cmp.Or(c.MaxConcurrentCalls, defaultMaxConcurrentCalls)
}

// getProgramName returns a valid Config.Name, which is empty if the process has no arguments.
func getProgramName() string {
	if len(os.Args) == 0 {
		return ""
	}
	name := filepath.Base(os.Args[0])
	return strings.ToValidUTF8(name[:min(len(name), parakvv1.MaxClientNameBytes)], "")
}

func (c *Config) validate() error {
	if len(c.Endpoints) == 0 {
		return fmt.Errorf("%w: Endpoints is empty", ErrInvalidArgument)
	}
	for _, endpoint := range c.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return fmt.Errorf("%w: endpoint=%q is not HOST:PORT", ErrInvalidArgument, endpoint)
		}
	}
	if c.CommitProtocol != CommitProtocolParallel && c.CommitProtocol != CommitProtocolTwoRound {
		return fmt.Errorf("%w: CommitProtocol=%d is not a commit protocol", ErrInvalidArgument, c.CommitProtocol)
	}
	if len(c.Name) > parakvv1.MaxClientNameBytes || !utf8.ValidString(c.Name) {
		return fmt.Errorf("%w: Name=%.200q is not UTF-8 of at most %d bytes", ErrInvalidArgument, c.Name, parakvv1.MaxClientNameBytes)
	}
	if c.MaxConcurrentCalls < 0 {
		return fmt.Errorf("%w: MaxConcurrentCalls=%d is negative", ErrInvalidArgument, c.MaxConcurrentCalls)
	}
	return cmp.Or(
		validateTimeout("RequestTimeout", c.RequestTimeout),
		validateTimeout("TransactionTimeout", c.TransactionTimeout),
		validateTimeout("IdleTimeout", c.IdleTimeout),
		validateTimeout("SilenceTimeout", c.SilenceTimeout),
	)
}

func validateTimeout(name string, timeout time.Duration) error {
	if timeout < minConfigTimeout || timeout > parakvv1.MaxTimeout {
		return fmt.Errorf("%w: %s=%v is outside %v to %v", ErrInvalidArgument, name, timeout, minConfigTimeout, parakvv1.MaxTimeout)
	}
	return nil
}
