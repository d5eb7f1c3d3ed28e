// Package certstest creates certificates for tests. Any goroutine may call it.
package certstest

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// Authority is a CA in a temporary directory.
type Authority struct {
	*certs.Authority
	Directory string
	t         testing.TB
}

// CreateAuthority returns a new CA.
func CreateAuthority(t testing.TB) *Authority {
	a := &Authority{Directory: t.TempDir(), t: t}
	var err error
	a.Authority, err = certs.CreateAuthority(a.Directory, time.Now().Add(certs.DefaultCALifetime))
	testcheck.RequireNoError(a.t, err)
	return a
}

// IssueIdentity returns the directory of a new identity. A node's is for 127.0.0.1.
func (a *Authority) IssueIdentity(role certs.Role) string {
	directory := a.t.TempDir()
	a.ReplaceIdentity(directory, role, certs.DefaultLifetime)
	return directory
}

// ReplaceIdentity writes an identity to directory. A negative lifetime of less
// than an hour yields an expired certificate.
func (a *Authority) ReplaceIdentity(directory string, role certs.Role, lifetime time.Duration) {
	a.t.Helper()
	request := certs.Request{Role: role, ExpiresAt: time.Now().Add(lifetime), Overwrite: true}
	if role == certs.RoleNode {
		request.Hosts = []string{"127.0.0.1"}
	}
	_, err := a.IssueCertificate(directory, request)
	testcheck.RequireNoError(a.t, err)
}

// NewClientConfig trusts the CA and presents the certificate in directory without
// checking it. An empty directory presents none.
func (a *Authority) NewClientConfig(directory string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AddCert(a.Certificate)
	if directory != "" {
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certs.CertificateFile), filepath.Join(directory, certs.KeyFile))
		testcheck.RequireNoError(a.t, err)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	return config
}
