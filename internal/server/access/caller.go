package access

import (
	"context"
	"crypto/x509"

	"google.golang.org/grpc/peer"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// maxActionBytes cuts the name of an action, which a client chooses if it calls an unknown method.
const maxActionBytes = 200

// Caller is the client of one connection. It is immutable. The zero value may do nothing.
type Caller struct {
	Role   certs.Role
	actor  auditlog.Actor
	policy *Policy
}

// IdentifyCaller takes a verified certificate, or nil without TLS, where every client has the highest role.
func (p *Policy) IdentifyCaller(certificate *x509.Certificate, address string) Caller {
	if certificate == nil {
		return Caller{Role: certs.RoleNode, actor: auditlog.Actor{Address: address}, policy: p}
	}
	role, _ := certs.GetRole(certificate) // An error comes with RoleNone.
	actor := auditlog.Actor{Name: certificate.Subject.CommonName, Role: role.String(), Serial: certs.FormatSerial(certificate.SerialNumber), Address: address}
	return Caller{Role: role, actor: actor, policy: p}
}

// CallerSource is the credentials.AuthInfo of a gRPC connection.
type CallerSource interface{ GetCaller() *Caller }

// GetCaller takes the context of a gRPC call.
func GetCaller(ctx context.Context) *Caller {
	if remote, found := peer.FromContext(ctx); found {
		if source, isSource := remote.AuthInfo.(CallerSource); isSource {
			return source.GetCaller()
		}
	}
	return &Caller{}
}

// CheckRole returns PERMISSION_DENIED if the caller's role is below the one that action requires.
func (c *Caller) CheckRole(required certs.Role, action string) *parakvv1.Error {
	if c.Role >= required {
		return nil
	}
	return c.denyAction(action, "%.*s needs role=%v, but the certificate has role=%v", maxActionBytes, action, required, c.Role)
}

// RecordDenial records that the caller was refused action.
func (c *Caller) RecordDenial(action, cause string) {
	if c.policy != nil {
		c.policy.RecordDenial(c.actor, action[:min(len(action), maxActionBytes)], cause)
	}
}

func (c *Caller) denyAction(action, format string, arguments ...any) *parakvv1.Error {
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, format, arguments...)
	c.RecordDenial(action, failure.Message)
	return failure
}

var emptyGrant Grant

// GetGrant returns the caller's current grant, or nil if only its role limits it. The pointer changes only with the keys.
func (c *Caller) GetGrant() *Grant {
	if c.Role >= certs.RoleAdmin {
		return nil
	}
	if c.Role < certs.RoleReader {
		return &emptyGrant
	}
	loaded := c.policy.current.Load()
	if loaded == nil {
		return nil
	}
	if grant := loaded.byName[c.actor.Name]; grant != nil {
		return grant
	}
	return &emptyGrant
}

// RecordRefusedConnection records a connection that has no Caller.
func (p *Policy) RecordRefusedConnection(address string, cause error) {
	p.RecordDenial(auditlog.Actor{Address: address}, "a connection", cause.Error())
}
