package certs_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

func TestLoadWaitsForTheCertificateOfARenewedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := certstest.CreateAuthority(t)
		directory, renewed := authority.IssueIdentity(certs.RoleReader), authority.IssueIdentity(certs.RoleReader)
		replaceFile := func(name string) {
			testcheck.RequireNoError(t, os.Rename(filepath.Join(renewed, name), filepath.Join(directory, name)))
		}
		replaceFile(certs.KeyFile)
		result := make(chan error, 1)
		go func() {
			_, err := certs.Load(directory)
			result <- err
		}()
		synctest.Wait()
		replaceFile(certs.CertificateFile)
		testcheck.RequireNoError(t, <-result)
	})
}
