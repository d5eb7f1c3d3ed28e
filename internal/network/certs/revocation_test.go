package certs_test

import (
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

func TestRevocationListAppliesToItsIssuerAndOutlivesItsFile(t *testing.T) {
	authority, other := certstest.CreateAuthority(t), certstest.CreateAuthority(t)
	directory := authority.IssueIdentity(certs.RoleWriter)
	credentials, err := certs.Load(directory)
	testcheck.RequireNoError(t, err)
	serial, path := credentials.GetCertificate().SerialNumber, filepath.Join(directory, certs.RevocationFile)
	revoke := func(issuer *certstest.Authority, serial *big.Int, expectedCount int) []byte {
		revokedCount, err := issuer.RevokeCertificate(serial)
		if err != nil || revokedCount != expectedCount {
			t.Fatalf("revoked_count=%d error=%v, expected %d", revokedCount, err, expectedCount)
		}
		content, err := os.ReadFile(filepath.Join(issuer.Directory, certs.RevocationFile))
		testcheck.RequireNoError(t, err)
		return content
	}
	check := func(expectedError string, isRevoked bool) {
		t.Helper()
		_, err := credentials.Reload()
		if (err != nil) != (expectedError != "") || (err != nil && !strings.Contains(err.Error(), expectedError)) || (credentials.CheckOwnRevocation() != nil) != isRevoked {
			t.Fatalf("error=%v revocation=%v, expected error=%q is_revoked=%t", err, credentials.CheckOwnRevocation(), expectedError, isRevoked)
		}
	}
	otherList := revoke(other, serial, 1)
	testcheck.RequireNoError(t, os.WriteFile(path, otherList, 0o600))
	check("", false)

	revoke(authority, serial, 1)
	revoke(authority, serial, 1)
	lists := append(otherList, revoke(authority, big.NewInt(7), 2)...) //nolint:gocritic // otherList is not used again.
	testcheck.RequireNoError(t, os.WriteFile(path, lists, 0o600))
	check("", true)
	testcheck.RequireNoError(t, os.WriteFile(path, lists[:len(lists)-40], 0o600))
	check("truncated or damaged", true)
	testcheck.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	check("has no revocation_list", true)
	testcheck.RequireNoError(t, os.Remove(path))
	check("", true)

	issued, err := certs.Load(authority.IssueIdentity(certs.RoleNode))
	if err != nil || issued.GetRevocationFile() == "" {
		t.Errorf("error=%v, expected a new identity with the CA's list", err)
	}
}
