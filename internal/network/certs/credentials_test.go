package certs_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	testcheck.RequireNoError(t, err)
	return content
}

func writeFile(t *testing.T, directory, name string, parts ...[]byte) {
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), slices.Concat(parts...), 0o600))
}

func TestReloadNamesTheFaultAndKeepsThePreviousIdentity(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	other := certstest.CreateAuthority(t).IssueIdentity(certs.RoleNode)
	bundle := readFile(t, authority.Directory, certs.CAFile)
	for expected, damage := range map[string]func(directory string){
		"tls.key: no such file":                   func(d string) { testcheck.RequireNoError(t, os.Remove(filepath.Join(d, certs.KeyFile))) },
		"tls.key has mode=0644":                   func(d string) { testcheck.RequireNoError(t, os.Chmod(filepath.Join(d, certs.KeyFile), 0o644)) },
		"private key does not match":              func(d string) { writeFile(t, d, certs.KeyFile, readFile(t, other, certs.KeyFile)) },
		"signed by unknown authority":             func(d string) { writeFile(t, d, certs.CAFile, readFile(t, other, certs.CAFile)) },
		"ca.crt has no certificate":               func(d string) { writeFile(t, d, certs.CAFile) },
		"ca.crt has a truncated":                  func(d string) { writeFile(t, d, certs.CAFile, bundle, bundle[:100]) },
		"ca.crt exceeds max_file_bytes":           func(d string) { writeFile(t, d, certs.CAFile, bundle, make([]byte, 1<<20)) },
		`ca.crt has a PEM block of type="PRIVATE`: func(d string) { writeFile(t, d, certs.CAFile, bundle, readFile(t, other, certs.KeyFile)) },
		"tls.crt: x509: certificate has expired":  func(d string) { authority.ReplaceIdentity(d, certs.RoleNode, -time.Minute) },
		"has role=writer, expected role=node":     func(d string) { authority.ReplaceIdentity(d, certs.RoleWriter, time.Hour) },
	} {
		directory := authority.IssueIdentity(certs.RoleNode)
		credentials, err := certs.LoadNode(directory, "127.0.0.1")
		testcheck.RequireNoError(t, err)
		original := credentials.GetCertificate()
		damage(directory)
		_, err = credentials.Reload()
		if testcheck.CheckErrorText(t, err, expected); credentials.GetCertificate() != original {
			t.Errorf("the certificate changed despite error=%v", err)
		}
	}
}

func TestLoadAcceptsByteOrderMarksAndCRLF(t *testing.T) {
	directory := certstest.CreateAuthority(t).IssueIdentity(certs.RoleWriter)
	convert := func(directory, name string) []byte {
		return slices.Concat([]byte("\ufeff"), bytes.ReplaceAll(readFile(t, directory, name), []byte("\n"), []byte("\r\n")), []byte("\r\n"))
	}
	writeFile(t, directory, certs.CAFile, convert(certstest.CreateAuthority(t).Directory, certs.CAFile), convert(directory, certs.CAFile))
	writeFile(t, directory, certs.CertificateFile, convert(directory, certs.CertificateFile))
	writeFile(t, directory, certs.KeyFile, convert(directory, certs.KeyFile))
	credentials, err := certs.Load(directory)
	if testcheck.RequireNoError(t, err); len(credentials.ListAuthorities()) != 2 {
		t.Errorf("ca_count=%d, expected 2", len(credentials.ListAuthorities()))
	}
}

func TestRoleNeedsExactlyOnePrefixedUnit(t *testing.T) {
	for units, expected := range map[string]certs.Role{
		"payments parakv-writer": certs.RoleWriter, "": certs.RoleNone, "admin": certs.RoleNone, "parakv-root": certs.RoleNone, "parakv-reader parakv-node": certs.RoleNone,
	} {
		role, err := certs.GetRole(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: strings.Fields(units)}})
		if role != expected || (err != nil) != (expected == certs.RoleNone) {
			t.Errorf("units=%q have role=%v and error=%v, expected role=%v", units, role, err, expected)
		}
	}
}

// Another tool may give a client's certificate a host name and the usage of a server.
func TestClientAcceptsOnlyANodeAsServer(t *testing.T) {
	credentials, err := certs.Load(certstest.CreateAuthority(t).IssueIdentity(certs.RoleAdmin))
	testcheck.RequireNoError(t, err)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{credentials.GetCertificate()}}
	testcheck.CheckErrorText(t, credentials.NewClientConfig().VerifyConnection(state), "has role=admin, expected role=node")
}
