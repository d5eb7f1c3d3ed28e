package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A renewal replaces KeyFile and CertificateFile one after the other, so a first load waits for a matching pair.
const (
	renewalTimeout      = 500 * time.Millisecond
	renewalPollInterval = 10 * time.Millisecond
)

// errKeyPair precedes the reason why KeyFile is no key for CertificateFile.
var errKeyPair = errors.New(KeyFile)

// Credentials is the identity in one directory, as of the last successful load.
type Credentials struct {
	directory string
	// nodeHost is empty for a client.
	nodeHost string
	// mutex keeps a slow load from replacing a later one.
	mutex       sync.Mutex
	current     atomic.Pointer[identity]
	revocations atomic.Pointer[revocations]
	// isReloadScheduled is set while the timer of scheduleReload runs.
	isReloadScheduled atomic.Bool
}

// identityFiles holds the content of CAFile, CertificateFile and KeyFile.
type identityFiles struct{ authorities, certificate, key string }

type identity struct {
	files         identityFiles
	pair          tls.Certificate
	authorities   []*x509.Certificate
	authorityPool *x509.CertPool
	expiresAt     time.Time
}

// Load reads a client's identity. An empty directory yields nil, which is plaintext.
func Load(directory string) (*Credentials, error) { return LoadNode(directory, "") }

// LoadNode is Load for a node that others reach at host.
func LoadNode(directory, host string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	c := &Credentials{directory: directory, nodeHost: host}
	c.revocations.Store(&revocations{})
	_, err := c.Reload()
	for deadline := time.Now().Add(renewalTimeout); errors.Is(err, errKeyPair) && time.Now().Before(deadline); {
		time.Sleep(renewalPollInterval)
		_, err = c.Reload()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again. An invalid file, such as a new certificate whose key has not been
// copied yet, is an error. Its previous content then stays in use, and the other files still apply.
func (c *Credentials) Reload() (hasChanged bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasNewIdentity, identityErr := c.reloadIdentity()
	hasNewRevocations, revocationsErr := c.reloadRevocations()
	if err = errors.Join(identityErr, revocationsErr); err != nil {
		err = fmt.Errorf("tls_directory=%q: %w", c.directory, err)
	}
	return hasNewIdentity || hasNewRevocations, err
}

func (c *Credentials) reloadIdentity() (hasChanged bool, err error) {
	authorities, authoritiesErr := readPEMFile(c.directory, CAFile)
	certificate, certificateErr := readPEMFile(c.directory, CertificateFile)
	key, keyErr := readPEMFile(c.directory, KeyFile)
	files := identityFiles{string(authorities), string(certificate), string(key)}
	hasChanged, parseErr := c.applyIdentity(files)
	if previous := c.current.Load(); parseErr != nil && previous != nil {
		// An invalid key pair must not keep a removed CA trusted, nor an invalid CAFile prevent a renewal.
		hasNewAuthorities, _ := c.applyIdentity(identityFiles{files.authorities, previous.files.certificate, previous.files.key})
		hasNewPair, _ := c.applyIdentity(identityFiles{c.current.Load().files.authorities, files.certificate, files.key})
		hasChanged = hasNewAuthorities || hasNewPair
	}
	return hasChanged, cmp.Or(authoritiesErr, certificateErr, keyErr, parseErr)
}

func (c *Credentials) applyIdentity(files identityFiles) (hasChanged bool, err error) {
	if previous := c.current.Load(); previous != nil && previous.files == files {
		return false, nil
	}
	loaded, err := parseIdentity(files, c.nodeHost)
	if err != nil {
		return false, err
	}
	c.current.Store(loaded)
	return true, nil
}

// parseIdentity applies the checks that the other side of a connection would,
// because its rejection cannot name the file.
func parseIdentity(files identityFiles, nodeHost string) (*identity, error) {
	authorities, authoritiesErr := parseCertificates(CAFile, []byte(files.authorities))
	chain, chainErr := parseCertificates(CertificateFile, []byte(files.certificate))
	if err := cmp.Or(authoritiesErr, chainErr); err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(files.certificate), []byte(files.key))
	if err != nil && chain[0].IsCA {
		return nil, fmt.Errorf("%s starts with the CA subject=%q; the certificate of %s must be first", CertificateFile, chain[0].Subject, KeyFile)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errKeyPair, err)
	}
	options := x509.VerifyOptions{Roots: newPool(authorities), Intermediates: newPool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	verifiedChains, err := chain[0].Verify(options)
	err = cmp.Or(err, requireRole(chain[0], RoleMonitor))
	if err == nil && nodeHost != "" {
		options.DNSName, options.KeyUsages = nodeHost, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		_, err = chain[0].Verify(options)
		err = cmp.Or(requireRole(chain[0], RoleNode), err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CertificateFile, err)
	}
	return &identity{files: files, pair: pair, authorities: authorities, authorityPool: options.Roots, expiresAt: findExpiry(verifiedChains[0])}, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func findExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// GetCertificate returns the identity's own certificate.
func (c *Credentials) GetCertificate() *x509.Certificate { return c.current.Load().pair.Leaf }

// ListAuthorities returns the trusted CAs. The caller must not change the slice.
func (c *Credentials) ListAuthorities() []*x509.Certificate { return c.current.Load().authorities }

// GetExpiry returns when the certificate or one of its issuers expires.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().expiresAt }
