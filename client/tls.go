package client

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

func (c *Config) loadCredentials() (err error) {
	if c.TLS != nil && c.TLSDirectory != "" {
		return fmt.Errorf("%w: TLS and TLSDirectory=%q are both set", ErrInvalidArgument, c.TLSDirectory)
	}
	if c.credentials, err = certs.Load(c.TLSDirectory); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return nil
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
// the result of findRefusal. The caller holds the mutex.
func (n *node) recordFailure(cause error) (hasChanged bool) {
	wasRefused := n.refusal != nil
	n.refusal = nil
	if _, isRefusal := errors.AsType[*certs.RefusalError](cause); isRefusal {
		n.refusal = cause
	}
	return wasRefused != (n.refusal != nil)
}

// findRefusal returns an error if most nodes refused their latest connection.
// Fewer refusals may be the fault of those nodes, so the others are worth waiting
// for. The caller holds the mutex.
func (p *pool) findRefusal() error {
	var refusals []error
	for _, node := range p.nodes {
		if node.refusal != nil {
			refusals = append(refusals, node.refusal)
		}
	}
	if 2*len(refusals) <= len(p.nodes) {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrPermissionDenied, refusals[0].Error())
}
