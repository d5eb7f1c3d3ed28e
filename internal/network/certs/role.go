package certs

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
)

// Role is what the holder of a certificate may do. Each role includes those below it.
type Role uint8

// The zero value permits nothing, so a forgotten assignment denies access.
const (
	RoleNone Role = iota
	RoleMonitor
	RoleReader
	RoleWriter
	RoleAdmin
	RoleNode
)

// rolePrefix keeps a department called "admin" in a company's CA from being a role.
const rolePrefix = "parakv-"

var roleNames = [...]string{"none", "monitor", "reader", "writer", "admin", "node"}

func (r Role) String() string { return roleNames[r] }

// ParseRole accepts the name of any role but RoleNone.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames[:], name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("role=%q must be one of %q", name, roleNames[RoleMonitor:])
	}
	return Role(index), nil
}

// GetRole returns the role in the organizational units of the certificate's subject.
func GetRole(certificate *x509.Certificate) (Role, error) {
	var names []string
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if name, found := strings.CutPrefix(unit, rolePrefix); found {
			names = append(names, name)
		}
	}
	if len(names) != 1 {
		return RoleNone, fmt.Errorf("subject=%q has role_count=%d, expected one OU such as %s%v", certificate.Subject, len(names), rolePrefix, RoleWriter)
	}
	return ParseRole(names[0])
}

func requireRole(certificate *x509.Certificate, required Role) error {
	role, err := GetRole(certificate)
	if err == nil && role < required {
		return fmt.Errorf("subject=%q has role=%v, expected role=%v", certificate.Subject, role, required)
	}
	return err
}
