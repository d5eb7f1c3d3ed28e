package listener

import (
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/lemonfield-pay/parakv/internal/server/access"
)

// callerInfo is the credentials.AuthInfo of a gRPC connection.
type callerInfo struct {
	caller     *access.Caller
	connection *trackedConnection
}

func (callerInfo) AuthType() string { return "parakv" }

// GetCaller implements access.CallerSource.
func (i callerInfo) GetCaller() *access.Caller { return i.caller }

// AcceptedCredentials tells gRPC the caller that the PortSplitter established.
type AcceptedCredentials struct {
	credentials.TransportCredentials
}

// ServerHandshake implements credentials.TransportCredentials.
func (AcceptedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	accepted := connection.(*acceptedConnection)
	return connection, callerInfo{&accepted.caller, accepted.socket}, nil
}
