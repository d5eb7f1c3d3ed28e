package listener

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// CheckRole returns PERMISSION_DENIED if role is below the one that action requires.
func CheckRole(role, required certs.Role, action string) *parakvv1.Error {
	if role >= required {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "%.200s needs role=%v, but the certificate has role=%v", action, required, role)
}

// callerInfo is the credentials.AuthInfo of a gRPC connection.
type callerInfo struct {
	role       certs.Role
	connection *trackedConnection
}

func (callerInfo) AuthType() string { return "parakv" }

// GetCallerRole takes the context of a gRPC call.
func GetCallerRole(ctx context.Context) certs.Role {
	if caller, found := peer.FromContext(ctx); found {
		info, _ := caller.AuthInfo.(callerInfo)
		return info.role
	}
	return certs.RoleNone
}

// AcceptedCredentials tells gRPC the role that the PortSplitter established.
type AcceptedCredentials struct {
	credentials.TransportCredentials
}

// ServerHandshake implements credentials.TransportCredentials.
func (AcceptedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	accepted := connection.(*acceptedConnection)
	return connection, callerInfo{accepted.role, accepted.socket}, nil
}
