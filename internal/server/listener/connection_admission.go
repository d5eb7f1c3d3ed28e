package listener

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"google.golang.org/grpc/peer"
)

// PinCall pins the connection of the gRPC call with context ctx until the call ends or,
// with PriorityClient, until the connection closes.
func PinCall(ctx context.Context, priority Priority) error {
	caller, _ := peer.FromContext(ctx)
	connection := caller.AuthInfo.(callerInfo).connection
	if priority == PriorityClient {
		return connection.admitClient()
	}
	return pinUntilDone(ctx, connection, priority)
}

func pinUntilDone(ctx context.Context, connection *trackedConnection, priority Priority) error {
	err := connection.acquirePin(priority)
	if err == nil {
		context.AfterFunc(ctx, connection.releasePin)
	}
	return err
}

type connectionContextKey struct{}

// AttachConnection is the ConnContext of an http.Server on a trackedListener.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

// AdmitHTTPRequests pins the connection of each request while handler runs.
func AdmitHTTPRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if err := pinUntilDone(ctx, ctx.Value(connectionContextKey{}).(*trackedConnection), PriorityOperator); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
