package client

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// minEndpointRejectionCount allows for a load balancer, whose next connection may reach a node that accepts the client.
const minEndpointRejectionCount = 10

func (c *Config) loadCredentials() (err error) {
	if c.TLS != nil && c.TLSDirectory != "" {
		return fmt.Errorf("%w: TLS and TLSDirectory=%q are both set", ErrInvalidArgument, c.TLSDirectory)
	}
	if c.TLS != nil {
		c.TLS = requireNodeRole(c.TLS)
	}
	if c.credentials, err = certs.Load(c.TLSDirectory); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return nil
}

// requireNodeRole returns a copy of config that also refuses a server without the role node.
func requireNodeRole(config *tls.Config) *tls.Config {
	config = config.Clone()
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		server := state.PeerCertificates[0]
		if role, _ := certs.GetRole(server); role != certs.RoleNode {
			err := fmt.Errorf("subject=%q has role=%v, expected role=node, which is OU=parakv-node", server.Subject, role)
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if verifyConnection == nil {
			return nil
		}
		return verifyConnection(state)
	}
	return config
}

// getTLSConfig returns the configuration of one new connection, or nil for plaintext.
func (c *Config) getTLSConfig() *tls.Config {
	if c.credentials == nil {
		return c.TLS
	}
	// Files that are being replaced fail to load, and the previous ones serve.
	_, _ = c.credentials.Reload()
	return c.credentials.NewClientConfig()
}

// recordFailure notes why node is not connected, and reports whether that changes
// the result of findRejection. The caller holds the mutex.
func (n *node) recordFailure(cause error) (hasChanged bool) {
	wasRejected := n.rejection != nil
	n.rejection = nil
	if _, isRejection := errors.AsType[*certs.RejectionError](cause); !isRejection {
		n.rejectionCount = 0
	} else if n.rejectionCount++; !n.isEndpoint || n.rejectionCount >= minEndpointRejectionCount {
		n.rejection = cause
	}
	return wasRejected != (n.rejection != nil)
}

// findRejection returns an error if most nodes rejected their latest connection.
// Fewer rejections may be the fault of those nodes, so the others are worth waiting
// for. The caller holds the mutex.
func (p *pool) findRejection() error {
	var rejections []error
	for _, node := range p.nodes {
		if node.rejection != nil {
			rejections = append(rejections, node.rejection)
		}
	}
	if 2*len(rejections) <= len(p.nodes) {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrPermissionDenied, rejections[0].Error())
}
