package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// getIdentityDirectory returns the directory of the CA, or of the identity with a role's name.
func getIdentityDirectory(clusterDirectory, name string) string {
	return filepath.Join(clusterDirectory, "tls", name)
}

// GetTLSDirectory returns the admin's identity, or "" for a cluster without TLS.
func (c *Cluster) GetTLSDirectory() string { return c.tlsDirectory }

// createCertificates issues one identity per role, unless it exists. All nodes
// share one, because they share a host.
func createCertificates(clusterDirectory string) error {
	directory, expiresAt := getIdentityDirectory(clusterDirectory, "ca"), time.Now().Add(certs.DefaultCALifetime)
	authority, err := certs.LoadAuthority(directory)
	if errors.Is(err, os.ErrNotExist) {
		authority, err = certs.CreateAuthority(directory, expiresAt)
	}
	if err != nil {
		return err
	}
	for _, request := range []certs.Request{
		{Role: certs.RoleNode, Hosts: []string{loopbackHost, "localhost"}}, {Role: certs.RoleAdmin}, {Role: certs.RoleWriter}, {Role: certs.RoleReader},
	} {
		request.ExpiresAt = expiresAt
		if _, err := authority.IssueCertificate(getIdentityDirectory(clusterDirectory, request.Role.String()), request); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// loadCertificates makes the handle connect as the admin if the cluster has TLS.
func (c *Cluster) loadCertificates(options Options) (err error) {
	if options.TLS {
		c.tlsDirectory = getIdentityDirectory(c.directory, certs.RoleAdmin.String())
		c.admin.Credentials, err = certs.Load(c.tlsDirectory)
	}
	return err
}
