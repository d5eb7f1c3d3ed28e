package certs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func FuzzParseCertificates(f *testing.F) {
	authority, err := CreateAuthority(f.TempDir(), time.Now().Add(time.Hour))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(bytes.Repeat(authority.bundle, 2))
	f.Fuzz(func(t *testing.T, content []byte) {
		if certificates, err := parseCertificates(CAFile, content); (err == nil) != (len(certificates) > 0) {
			t.Fatalf("certificate_count=%d error=%v, expected either certificates or an error", len(certificates), err)
		}
	})
}

func TestEncryptedKeyIsNamedAsTheCause(t *testing.T) {
	directory := t.TempDir()
	for _, header := range []string{"-----BEGIN ENCRYPTED PRIVATE KEY-----\n", "-----BEGIN EC PRIVATE KEY-----\nProc-Type: 4,ENCRYPTED\n"} {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, KeyFile), []byte(header), keyMode))
		_, err := readPEMFile(directory, KeyFile)
		testcheck.CheckErrorText(t, err, "tls.key has an encrypted key")
	}
}

func TestChainThatStartsWithTheCAIsNamedAsTheCause(t *testing.T) {
	authority, err := CreateAuthority(t.TempDir(), time.Now().Add(time.Hour))
	testcheck.RequireNoError(t, err)
	_, err = parseIdentity(identityFiles{authorities: string(authority.bundle), certificate: string(authority.bundle)}, "")
	testcheck.CheckErrorText(t, err, "tls.crt starts with the CA")
}
