package certs

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

const revocationBlock = "X509 CRL"

// The extensions of a revocation list (RFC 5280, sections 5.2 and 5.3).
var (
	listNumberOID        = asn1.ObjectIdentifier{2, 5, 29, 20}
	reasonCodeOID        = asn1.ObjectIdentifier{2, 5, 29, 21}
	deltaIndicatorOID    = asn1.ObjectIdentifier{2, 5, 29, 27}
	certificateIssuerOID = asn1.ObjectIdentifier{2, 5, 29, 29}
)

type revocationList struct {
	encoded []byte
	// issuer is a result of normalizeName.
	issuer string
	// number is zero if the list has none.
	number  *big.Int
	entries []x509.RevocationListEntry
}

// parseRevocationLists checks no signature, because whoever can write RevocationFile can also replace
// CAFile. It checks no date either, because an outdated list must still revoke.
func parseRevocationLists(content []byte) ([]revocationList, error) {
	return parseBlocks(RevocationFile, content, revocationBlock, "revocation_list", parseRevocationList)
}

// parseRevocationList refuses a list that is not the complete list of its own issuer.
func parseRevocationList(encoded []byte) (revocationList, error) {
	var decoded pkix.CertificateList //nolint:staticcheck // Its successor, x509.ParseRevocationList, refuses version 1.
	if rest, err := asn1.Unmarshal(encoded, &decoded); err != nil {
		return revocationList{}, err
	} else if len(rest) > 0 {
		return revocationList{}, fmt.Errorf("trailing_bytes=%d follow the list", len(rest))
	}
	var issuer pkix.Name
	issuer.FillFromRDNSequence(&decoded.TBSCertList.Issuer)
	list := revocationList{encoded: encoded, issuer: normalizeName(issuer), number: new(big.Int)}
	for _, extension := range decoded.TBSCertList.Extensions {
		if extension.Id.Equal(deltaIndicatorOID) {
			return revocationList{}, errors.New("it is a delta list, which omits earlier revocations; use the CA's complete list")
		}
		if extension.Id.Equal(listNumberOID) {
			if _, err := asn1.Unmarshal(extension.Value, &list.number); err != nil {
				return revocationList{}, fmt.Errorf("the list's number: %w", err)
			}
		}
	}
	for _, entry := range decoded.TBSCertList.RevokedCertificates {
		var reason asn1.Enumerated
		for _, extension := range entry.Extensions {
			if extension.Id.Equal(certificateIssuerOID) {
				return revocationList{}, fmt.Errorf("it is an indirect list, whose serial=%s names another issuer; use the list of that CA", FormatSerial(entry.SerialNumber))
			}
			if extension.Id.Equal(reasonCodeOID) {
				if _, err := asn1.Unmarshal(extension.Value, &reason); err != nil {
					return revocationList{}, fmt.Errorf("the reason of serial=%s: %w", FormatSerial(entry.SerialNumber), err)
				}
			}
		}
		list.entries = append(list.entries, x509.RevocationListEntry{SerialNumber: entry.SerialNumber, RevocationTime: entry.RevocationTime, ReasonCode: int(reason)})
	}
	return list, nil
}

// normalizeName is equal for parsed names that differ only in string encoding, letter case, spacing or attribute order.
func normalizeName(name pkix.Name) string {
	attributes := make([]string, len(name.Names))
	for index, attribute := range name.Names {
		attributes[index] = fmt.Sprintf("%v=%q", attribute.Type, strings.Fields(strings.ToLower(fmt.Sprint(attribute.Value))))
	}
	slices.Sort(attributes)
	return strings.Join(attributes, ",")
}
