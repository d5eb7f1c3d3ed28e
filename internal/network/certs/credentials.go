package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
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
	mutex   sync.Mutex
	current atomic.Pointer[identity]
	// isReloadScheduled is set while the timer of scheduleReload runs.
	isReloadScheduled atomic.Bool
}

// identityFiles holds the content of CAFile, CertificateFile, KeyFile and RevocationFile.
type identityFiles struct {
	authorities, certificate, key, revocations string
	hasRevocations                             bool
}

type identity struct {
	files         identityFiles
	pair          tls.Certificate
	authorities   []*x509.Certificate
	authorityPool *x509.CertPool
	expiresAt     time.Time
	revokedIDs    map[certificateID]bool
}

// Load reads a client's identity. An empty directory yields nil, which is plaintext.
func Load(directory string) (*Credentials, error) { return LoadNode(directory, "") }

// LoadNode is Load for a node that others reach at host.
func LoadNode(directory, host string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	c := &Credentials{directory: directory, nodeHost: host}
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

// Reload reads the files again. After an error, such as for a new certificate
// whose key has not been copied yet, the previous identity stays in use.
func (c *Credentials) Reload() (hasChanged bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	authorities, authoritiesErr := readPEMFile(c.directory, CAFile)
	certificate, certificateErr := readPEMFile(c.directory, CertificateFile)
	key, keyErr := readPEMFile(c.directory, KeyFile)
	revocations, revocationsErr := readPEMFile(c.directory, RevocationFile)
	files := identityFiles{string(authorities), string(certificate), string(key), string(revocations), revocationsErr == nil}
	previous := c.current.Load()
	if errors.Is(revocationsErr, os.ErrNotExist) {
		// A replacement in two steps must not lift the revocations meanwhile.
		revocationsErr = nil
		if previous != nil {
			files.revocations, files.hasRevocations = previous.files.revocations, previous.files.hasRevocations
		}
	}
	if previous != nil && previous.files == files && revocationsErr == nil {
		return false, nil
	}
	loaded, parseErr := parseIdentity(files, c.nodeHost)
	if err := cmp.Or(authoritiesErr, certificateErr, keyErr, revocationsErr, parseErr); err != nil {
		return false, fmt.Errorf("tls_directory=%q: %w", c.directory, err)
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
	loaded := &identity{files: files, pair: pair, authorities: authorities, authorityPool: options.Roots, expiresAt: findExpiry(verifiedChains[0])}
	if files.hasRevocations {
		loaded.revokedIDs, err = parseRevokedIDs([]byte(files.revocations))
	}
	return loaded, err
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
