package certs

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/tlsconn"
)

// newConfig returns the settings that both sides share. The peer needs peerRole.
func (c *Credentials) newConfig(peerRole Role, protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		// Every connection is verified against the current files.
		SessionTicketsDisabled: true,
		// Small first records suit a browser, and cost a system call each.
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := cmp.Or(requireRole(state.PeerCertificates[0], peerRole), c.newRevocationCheck(state.PeerCertificates)()); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// NewServerConfig accepts any role, and the ALPN protocols. It does not follow later reloads.
func (c *Credentials) NewServerConfig(protocols ...string) *tls.Config {
	current, config := c.current.Load(), c.newConfig(RoleMonitor, protocols)
	config.Certificates, config.ClientCAs, config.ClientAuth = []tls.Certificate{current.pair}, current.authorityPool, tls.RequireAndVerifyClientCert
	return config
}

// NewClientConfig accepts only a node as the server. It does not follow later reloads.
func (c *Credentials) NewClientConfig() *tls.Config {
	current, config := c.current.Load(), c.newConfig(RoleNode, nil)
	config.RootCAs = current.authorityPool
	// With Certificates, crypto/tls withholds a certificate of another CA, and the
	// server would report a missing one.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current.pair, nil }
	return config
}

// BindConfig returns a copy of config for one ALPN protocol at the HOST:PORT address.
func BindConfig(config *tls.Config, address, protocol string) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{protocol}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// Accept is tlsconn.Accept for a client with any role.
func (c *Credentials) Accept(ctx context.Context, connection *net.TCPConn, prefix []byte, protocols []string) (*tlsconn.Conn, error) {
	secured, err := tlsconn.Accept(ctx, connection, prefix, c.NewServerConfig(protocols...))
	if err != nil {
		return nil, err
	}
	state := secured.ConnectionState()
	secured.CheckPeer = c.NewPeerCheck(&state)
	return secured, nil
}

// Connect is tlsconn.Connect to the node at address.
func (c *Credentials) Connect(ctx context.Context, connection *net.TCPConn, address, protocol string) (*tlsconn.Conn, error) {
	secured, err := tlsconn.Connect(ctx, connection, BindConfig(c.NewClientConfig(), address, protocol))
	if err != nil {
		return nil, err
	}
	state := secured.ConnectionState()
	secured.CheckPeer = c.NewPeerCheck(&state)
	return secured, nil
}

// NewPeerCheck returns a function that fails once the verified peer's certificate
// has expired or was revoked, or its CA is no longer trusted. Without it, an open connection
// would keep its access for ever. It verifies no signature, so it can run per frame.
// With nil Credentials it checks only the expiry.
func (c *Credentials) NewPeerCheck(state *tls.ConnectionState) func() error {
	chain := state.VerifiedChains[0]
	subject, root, expiresAt := chain[0].Subject, chain[len(chain)-1], findExpiry(chain)
	checkRevocation := c.newRevocationCheck(chain)
	return func() error {
		if time.Now().After(expiresAt) {
			return fmt.Errorf("the certificate of subject=%q expired at not_after=%s", subject, expiresAt.Format(time.RFC3339))
		}
		if c != nil && !slices.ContainsFunc(c.ListAuthorities(), root.Equal) {
			return fmt.Errorf("the CA of subject=%q was removed from %s", subject, CAFile)
		}
		return checkRevocation()
	}
}
