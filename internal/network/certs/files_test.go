package certs

import (
	"bytes"
	"testing"
	"time"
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
