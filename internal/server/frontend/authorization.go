package frontend

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
)

// admitCall authorizes a gRPC call and pins its connection.
func admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := authorizeCall(ctx, call)
	if err != nil {
		return ctx, err
	}
	switch {
	case access.IsMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, call.FullMethodName) && call.FullMethodName != parakvv1.KeyValue_GetCluster_FullMethodName,
		access.IsMethodOf(parakvv1.ChangeFeed_ServiceDesc.ServiceName, call.FullMethodName):
		err = listener.PinCall(ctx, listener.PriorityClient)
	case access.IsMethodOf(parakvv1.Membership_ServiceDesc.ServiceName, call.FullMethodName):
		err = listener.PinCall(ctx, listener.PriorityMembership)
	default:
		err = listener.PinCall(ctx, listener.PriorityOperator)
	}
	if err != nil {
		// The status is not a definite failure, because another node may have received the same commit.
		return ctx, status.Error(codes.Unavailable, err.Error())
	}
	return ctx, nil
}

// denialKey is the context key of the error with which receiveWithinLimits must fail a commit. Whether
// that error is definite depends on the transaction ID in the first message.
type denialKey struct{}

// authorizeCall runs on the headers of every call, before a message is read.
func authorizeCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	caller := access.GetCaller(ctx)
	failure := caller.CheckRole(access.GetMethodRole(call.FullMethodName), call.FullMethodName)
	switch {
	case failure == nil:
		return ctx, nil
	case caller.Role != certs.RoleNone && (call.FullMethodName == parakvv1.KeyValue_CommitBatch_FullMethodName || call.FullMethodName == parakvv1.KeyValue_Transact_FullMethodName):
		return context.WithValue(ctx, denialKey{}, failure), nil
	case access.IsMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, call.FullMethodName):
		return ctx, ConvertError(failure)
	default:
		return ctx, buildStatus(codes.PermissionDenied, failure)
	}
}
