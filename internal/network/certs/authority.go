package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"time"
)

// Default lifetimes.
const (
	DefaultCALifetime = 10 * DefaultLifetime
	DefaultLifetime   = 365 * 24 * time.Hour
)

// backdating makes a new certificate valid on a machine whose clock is behind.
const backdating = time.Hour

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Authority is a CA that can sign.
type Authority struct {
	// Certificate is the first in CAFile.
	Certificate *x509.Certificate
	key         crypto.PrivateKey
	// bundle is the content of CAFile.
	bundle    []byte
	directory string
}

// Request describes a certificate to issue.
type Request struct {
	Role Role
	// Name is the common name, which appears in logs. Empty is the first host, or the role.
	Name string
	// Hosts are the names and IP addresses at which a node is reached.
	Hosts []string
	// ExpiresAt is cut to the expiry of the CA.
	ExpiresAt time.Time
	// Overwrite replaces an existing certificate and key.
	Overwrite bool
}

// CreateAuthority writes a new CA to directory. It never replaces one.
func CreateAuthority(directory string, expiresAt time.Time) (*Authority, error) {
	// The suffix tells the old and the new CA apart during a rotation.
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "parakv CA " + rand.Text()[:8]}, NotAfter: expiresAt,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	certificate, key, err := createKeyPair(template, nil)
	if err == nil {
		err = writeFiles(directory, false, outputFile{CAKeyFile, key, keyMode}, outputFile{CAFile, encodeCertificate(certificate), certificateMode})
	}
	if err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the CA in directory.
func LoadAuthority(directory string) (*Authority, error) {
	bundle, bundleErr := readPEMFile(directory, CAFile)
	key, keyErr := readPEMFile(directory, CAKeyFile)
	pair, pairErr := tls.X509KeyPair(bundle, key)
	err := cmp.Or(bundleErr, keyErr, pairErr)
	if err == nil && !pair.Leaf.IsCA {
		err = fmt.Errorf("subject=%q is not a CA", pair.Leaf.Subject)
	} else if err == nil && time.Now().After(pair.Leaf.NotAfter) {
		err = fmt.Errorf("the CA expired at not_after=%s", pair.Leaf.NotAfter.Format(time.RFC3339))
	}
	if err != nil {
		return nil, fmt.Errorf("ca_directory=%q: %w", directory, err)
	}
	return &Authority{Certificate: pair.Leaf, key: pair.PrivateKey, bundle: bundle, directory: directory}, nil
}

// IssueCertificate writes an identity to directory. It keeps an existing CAFile,
// which lists two CAs during a rotation. A new CAFile comes with the CA's RevocationFile.
func (a *Authority) IssueCertificate(directory string, request Request) (*x509.Certificate, error) {
	template, err := request.buildTemplate()
	if err != nil {
		return nil, err
	}
	template.NotAfter = slices.MinFunc([]time.Time{request.ExpiresAt, a.Certificate.NotAfter}, time.Time.Compare)
	certificate, key, err := createKeyPair(template, a)
	if err != nil {
		return nil, err
	}
	files := []outputFile{{KeyFile, key, keyMode}, {CertificateFile, encodeCertificate(certificate), certificateMode}}
	if err := a.checkTrustedIn(directory); errors.Is(err, os.ErrNotExist) {
		files = append(files, outputFile{CAFile, a.bundle, certificateMode})
		revocations, err := readPEMFile(a.directory, RevocationFile)
		if err == nil {
			files = append(files, outputFile{RevocationFile, revocations, certificateMode})
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	} else if err != nil {
		return nil, fmt.Errorf("directory=%q: %w", directory, err)
	}
	return certificate, writeFiles(directory, request.Overwrite, files...)
}

func (a *Authority) checkTrustedIn(directory string) error {
	content, err := readPEMFile(directory, CAFile)
	if err != nil {
		return err
	}
	trusted, err := parseCertificates(CAFile, content)
	if err == nil && !slices.ContainsFunc(trusted, a.Certificate.Equal) {
		return fmt.Errorf("%s does not list issuer=%q; append the issuer's %s to it first", CAFile, a.Certificate.Subject, CAFile)
	}
	return err
}

func (r Request) buildTemplate() (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: cmp.Or(r.Name, cmp.Or(r.Hosts...), r.Role.String()), OrganizationalUnit: []string{rolePrefix + r.Role.String()}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	switch {
	case r.Role == RoleNode && len(r.Hosts) == 0:
		return nil, errors.New("role=node needs hosts: the names or IP addresses at which the node is reached")
	case r.Role == RoleNode:
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	case len(r.Hosts) > 0:
		return nil, fmt.Errorf("hosts=%q apply only to role=node, but role=%v", r.Hosts, r.Role)
	}
	for _, host := range r.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("host=%q must be an IP address or a DNS name, without a port", host)
		}
	}
	return template, nil
}

// createKeyPair signs with issuer, or with the new key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *Authority) (certificate *x509.Certificate, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	issuer = cmp.Or(issuer, &Authority{Certificate: template, key: key})
	template.NotBefore = time.Now().Add(-backdating)
	encoded, certificateErr := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return nil, nil, err
	}
	certificate, err = x509.ParseCertificate(encoded)
	return certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.Raw})
}
