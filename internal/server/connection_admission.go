package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// admitCall authorizes a gRPC call and pins its connection.
func admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := authorizeCall(ctx, call)
	if err != nil {
		return ctx, err
	}
	caller, _ := peer.FromContext(ctx)
	connection := caller.AuthInfo.(callerInfo).connection
	switch {
	case isMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, call.FullMethodName) && call.FullMethodName != parakvv1.KeyValue_GetCluster_FullMethodName:
		err = connection.admitClient()
	case isMethodOf(parakvv1.Membership_ServiceDesc.ServiceName, call.FullMethodName):
		err = pinUntilDone(ctx, connection, priorityMembership)
	default:
		err = pinUntilDone(ctx, connection, priorityOperator)
	}
	if err != nil {
		// The status is not a definite failure, because another node may have received the same commit.
		return ctx, status.Error(codes.Unavailable, err.Error())
	}
	return ctx, nil
}

func pinUntilDone(ctx context.Context, connection *trackedConnection, priority connectionPriority) error {
	err := connection.acquirePin(priority)
	if err == nil {
		context.AfterFunc(ctx, connection.releasePin)
	}
	return err
}

type connectionContextKey struct{}

// attachConnection is the ConnContext of an http.Server on a trackedListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

// admitHTTPRequests pins the connection of each request while handler runs.
func admitHTTPRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if err := pinUntilDone(ctx, ctx.Value(connectionContextKey{}).(*trackedConnection), priorityOperator); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
