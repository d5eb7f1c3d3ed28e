package certs_test

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

// foreignList is the signed part of another tool's revocation list.
type foreignList = pkix.TBSCertificateList //nolint:staticcheck // x509.CreateRevocationList writes only one form.

// encodeForeignList returns a version 1 list that revokes the certificate of credentials, after change.
func encodeForeignList(t testing.TB, credentials *certs.Credentials, change func(*foreignList)) []byte {
	certificate, algorithm := credentials.GetCertificate(), pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	list := foreignList{
		Signature: algorithm, Issuer: certificate.Issuer.ToRDNSequence(), ThisUpdate: time.Now().UTC(),
		RevokedCertificates: []pkix.RevokedCertificate{{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now().UTC()}},
	}
	change(&list)
	encoded, err := asn1.Marshal(pkix.CertificateList{TBSCertList: list, SignatureAlgorithm: algorithm}) //nolint:staticcheck // As for foreignList.
	testcheck.RequireNoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded})
}

func loadWriter(t testing.TB, authority *certstest.Authority) (credentials *certs.Credentials, directory string) {
	directory = authority.IssueIdentity(certs.RoleWriter)
	credentials, err := certs.Load(directory)
	testcheck.RequireNoError(t, err)
	return credentials, directory
}

func TestListsOfOtherToolsRevokeOrAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*foreignList)
		expectedError string
	}{
		"version 1": {change: func(*foreignList) {}},
		"UTF8String": {change: func(list *foreignList) {
			list.Version, list.Issuer[0][0].Value = 1, asn1.RawValue{Tag: asn1.TagUTF8String, Bytes: []byte(list.Issuer[0][0].Value.(string))}
		}},
		"upper case": {change: func(list *foreignList) {
			list.Version, list.Issuer[0][0].Value = 1, strings.ToUpper(list.Issuer[0][0].Value.(string))
		}},
		"delta": {func(list *foreignList) {
			list.Version, list.Extensions = 1, []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 27}, Value: []byte{2, 1, 1}}}
		}, "delta list"},
		"indirect": {func(list *foreignList) {
			list.Version, list.RevokedCertificates[0].Extensions = 1, []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 29}, Value: []byte{0x30, 0}}}
		}, "indirect list"},
	} {
		t.Run(name, func(t *testing.T) {
			authority := certstest.CreateAuthority(t)
			credentials, directory := loadWriter(t, authority)
			list := encodeForeignList(t, credentials, test.change)
			writeFile(t, directory, certs.RevocationFile, list)
			_, err := credentials.Reload()
			if test.expectedError != "" {
				testcheck.CheckErrorText(t, err, test.expectedError)
				return
			}
			testcheck.RequireNoError(t, err)
			testcheck.CheckErrorText(t, credentials.CheckOwnRevocation(), "is revoked")
			writeFile(t, authority.Directory, certs.RevocationFile, list)
			if revokedCount, err := authority.RevokeCertificate(big.NewInt(7)); err != nil || revokedCount != 2 {
				t.Errorf("revoked_count=%d error=%v, expected the list's entry and the new one", revokedCount, err)
			}
		})
	}
}

func TestInvalidFileBlocksNoOtherFile(t *testing.T) {
	authority, removed := certstest.CreateAuthority(t), certstest.CreateAuthority(t)
	credentials, directory := loadWriter(t, authority)
	bundle := readFile(t, directory, certs.CAFile)
	writeFile(t, directory, certs.CAFile, bundle, readFile(t, removed.Directory, certs.CAFile))
	_, err := credentials.Reload()
	testcheck.RequireNoError(t, err)

	writeFile(t, directory, certs.CertificateFile)
	writeFile(t, directory, certs.CAFile, bundle)
	writeFile(t, directory, certs.RevocationFile, encodeForeignList(t, credentials, func(list *foreignList) { list.Version = 1 }))
	_, err = credentials.Reload()
	testcheck.CheckErrorText(t, err, "tls.crt has no certificate")
	if credentials.CheckOwnRevocation() == nil || len(credentials.ListAuthorities()) != 1 {
		t.Errorf("revocation=%v ca_count=%d, expected a revocation and one CA", credentials.CheckOwnRevocation(), len(credentials.ListAuthorities()))
	}

	original := credentials.GetCertificate()
	authority.ReplaceIdentity(directory, certs.RoleWriter, time.Hour)
	writeFile(t, directory, certs.RevocationFile)
	writeFile(t, directory, certs.CAFile)
	if _, err = credentials.Reload(); err == nil || credentials.GetCertificate().Equal(original) {
		t.Errorf("error=%v, expected one, and the renewed certificate", err)
	}
}

func TestCopyThatEndsBetweenTwoListsLiftsNoRevocation(t *testing.T) {
	credentials, directory := loadWriter(t, certstest.CreateAuthority(t))
	other, _ := loadWriter(t, certstest.CreateAuthority(t))
	setVersion := func(list *foreignList) { list.Version = 1 }
	lists := [][]byte{encodeForeignList(t, other, setVersion), encodeForeignList(t, credentials, setVersion)}
	for _, listCount := range []int{2, 1} {
		writeFile(t, directory, certs.RevocationFile, lists[:listCount]...)
		if _, err := credentials.Reload(); err != nil || credentials.CheckOwnRevocation() == nil {
			t.Errorf("list_count=%d has error=%v, expected a revocation", listCount, err)
		}
	}
}

func TestDanglingLinkIsNoAbsentRevocationList(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	directory := authority.IssueIdentity(certs.RoleWriter)
	for _, linkDirectory := range []string{directory, authority.Directory} {
		testcheck.RequireNoError(t, os.Symlink("unmounted/ca.crl", filepath.Join(linkDirectory, certs.RevocationFile)))
	}
	_, loadErr := certs.Load(directory)
	_, revokeErr := authority.RevokeCertificate(big.NewInt(7))
	for _, err := range []error{loadErr, revokeErr} {
		testcheck.CheckErrorText(t, err, `ca.crl is a symbolic link to target="unmounted/ca.crl"`)
	}
}
