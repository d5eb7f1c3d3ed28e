package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// certificateID is unique among the certificates of all CAs. issuer is a result of normalizeName.
type certificateID struct{ issuer, serial string }

func getCertificateID(certificate *x509.Certificate) certificateID {
	return certificateID{normalizeName(certificate.Issuer), FormatSerial(certificate.SerialNumber)}
}

// FormatSerial returns a serial number as `openssl x509 -serial` prints it.
func FormatSerial(serial *big.Int) string { return fmt.Sprintf("%X", serial.Bytes()) }

// revocations is immutable. content is the latest valid RevocationFile, or empty.
type revocations struct {
	content         string
	serialsByIssuer map[string]map[string]bool
}

// reloadRevocations keeps the list of each issuer that the file lacks. Neither a replacement in two
// steps, nor a copy that has reached only the first of several lists, may lift a revocation meanwhile.
func (c *Credentials) reloadRevocations() (hasChanged bool, err error) {
	previous := c.revocations.Load()
	content, err := readPEMFile(c.directory, RevocationFile)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err != nil || (len(content) > 0 && string(content) == previous.content) {
		return false, err
	}
	lists, err := parseRevocationLists(content)
	if err != nil {
		return false, err
	}
	serialsByIssuer := map[string]map[string]bool{}
	for _, list := range lists {
		if serialsByIssuer[list.issuer] == nil {
			serialsByIssuer[list.issuer] = map[string]bool{}
		}
		for _, entry := range list.entries {
			serialsByIssuer[list.issuer][FormatSerial(entry.SerialNumber)] = true
		}
	}
	for issuer, serials := range previous.serialsByIssuer {
		if serialsByIssuer[issuer] == nil {
			serialsByIssuer[issuer] = serials
		}
	}
	c.revocations.Store(&revocations{string(content), serialsByIssuer})
	return true, nil
}

// newRevocationCheck returns a function that fails once the current RevocationFile lists a certificate of chain.
func (c *Credentials) newRevocationCheck(chain []*x509.Certificate) func() error {
	ids := make([]certificateID, len(chain))
	for index, certificate := range chain {
		ids[index] = getCertificateID(certificate)
	}
	return func() error {
		if c == nil {
			return nil
		}
		serialsByIssuer := c.revocations.Load().serialsByIssuer
		for index, id := range ids {
			if serialsByIssuer[id.issuer][id.serial] {
				return fmt.Errorf("the certificate of subject=%q with serial=%s is revoked in %s", chain[index].Subject, id.serial, RevocationFile)
			}
		}
		return nil
	}
}

// CheckOwnRevocation fails if the identity's RevocationFile lists its own certificate.
func (c *Credentials) CheckOwnRevocation() error {
	return c.newRevocationCheck([]*x509.Certificate{c.GetCertificate()})()
}

// GetRevocationFile returns the content of RevocationFile, or the empty string if there is none.
func (c *Credentials) GetRevocationFile() string { return c.revocations.Load().content }

// ReadSerial returns the serial number of the first certificate in a PEM file. The CA must have signed it.
func (a *Authority) ReadSerial(path string) (*big.Int, error) {
	content, err := readPEMFile(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return nil, err
	}
	chain, err := parseCertificates(path, content)
	switch {
	case err != nil:
		return nil, err
	case chain[0].Equal(a.Certificate):
		return nil, fmt.Errorf("%s is the CA itself; rotate the CA instead", path)
	case chain[0].CheckSignatureFrom(a.Certificate) != nil:
		return nil, fmt.Errorf("%s has issuer=%q, expected %q", path, chain[0].Issuer, a.Certificate.Subject)
	}
	return chain[0].SerialNumber, nil
}

// RevokeCertificate adds serial to the CA's list in its RevocationFile, and keeps the lists of other CAs there.
// It returns the number of the CA's revoked certificates. The caller excludes concurrent calls.
func (a *Authority) RevokeCertificate(serial *big.Int) (revokedCount int, err error) {
	var lists []revocationList
	content, err := readPEMFile(a.directory, RevocationFile)
	if err == nil {
		lists, err = parseRevocationLists(content)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	var output []byte
	template := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now().Add(-backdating), NextUpdate: a.Certificate.NotAfter}
	for _, list := range lists {
		if list.issuer != normalizeName(a.Certificate.Subject) {
			output = append(output, pem.EncodeToMemory(&pem.Block{Type: revocationBlock, Bytes: list.encoded})...)
			continue
		}
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, list.entries...)
		template.Number.Add(template.Number, list.number)
	}
	if !slices.ContainsFunc(template.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serial) == 0 }) {
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: time.Now()})
	}
	// A CA of an earlier release lacks the key usage that crypto/x509 requires.
	issuer := *a.Certificate
	issuer.KeyUsage |= x509.KeyUsageCRLSign
	encoded, err := x509.CreateRevocationList(rand.Reader, template, &issuer, a.key.(crypto.Signer))
	if err != nil {
		return 0, err
	}
	output = append(output, pem.EncodeToMemory(&pem.Block{Type: revocationBlock, Bytes: encoded})...)
	if len(output) > maxFileBytes {
		return 0, fmt.Errorf("%s would exceed max_file_bytes=%d; rotate the CA instead", RevocationFile, maxFileBytes)
	}
	return len(template.RevokedCertificateEntries), writeFiles(a.directory, true, outputFile{RevocationFile, output, certificateMode})
}
