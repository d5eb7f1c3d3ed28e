package frontend

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
)

// rolesByMethod lists the gRPC methods that need less than the admin role.
var rolesByMethod = map[string]certs.Role{
	healthv1.Health_Check_FullMethodName:                                   certs.RoleReader,
	healthv1.Health_List_FullMethodName:                                    certs.RoleReader,
	healthv1.Health_Watch_FullMethodName:                                   certs.RoleReader,
	reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName:      certs.RoleReader,
	reflectionv1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: certs.RoleReader,

	parakvv1.KeyValue_GetCluster_FullMethodName:   certs.RoleReader,
	parakvv1.KeyValue_Get_FullMethodName:          certs.RoleReader,
	parakvv1.KeyValue_Scan_FullMethodName:         certs.RoleReader,
	parakvv1.KeyValue_OpenSnapshot_FullMethodName: certs.RoleReader,
	// authorizeRequest checks each request on the stream.
	parakvv1.KeyValue_Multiplex_FullMethodName: certs.RoleReader,

	parakvv1.ChangeFeed_ReadChanges_FullMethodName: certs.RoleReader,

	parakvv1.Expiry_ListExpiryRules_FullMethodName: certs.RoleReader,
	parakvv1.Expiry_CountRows_FullMethodName:       certs.RoleReader,

	parakvv1.Monitoring_SampleNode_FullMethodName:         certs.RoleReader,
	parakvv1.Monitoring_ListGroups_FullMethodName:         certs.RoleReader,
	parakvv1.Monitoring_InspectTransaction_FullMethodName: certs.RoleReader,
	parakvv1.Monitoring_ListLocks_FullMethodName:          certs.RoleReader,

	parakvv1.Tracing_ListSlowTransactions_FullMethodName:  certs.RoleReader,
	parakvv1.Transactions_ListTransactions_FullMethodName: certs.RoleReader,

	// A backup or an export then needs no certificate that can change data.
	parakvv1.Bulk_ListRanges_FullMethodName:     certs.RoleReader,
	parakvv1.Bulk_HoldHistory_FullMethodName:    certs.RoleReader,
	parakvv1.Bulk_GetRestore_FullMethodName:     certs.RoleReader,
	parakvv1.Cluster_GetSettings_FullMethodName: certs.RoleReader,

	parakvv1.KeyValue_CreateTransactionId_FullMethodName: certs.RoleWriter,
	parakvv1.KeyValue_CommitBatch_FullMethodName:         certs.RoleWriter,
	// GetOutcome can abort a transaction, and even the reads of a transaction can take locks.
	parakvv1.KeyValue_GetOutcome_FullMethodName: certs.RoleWriter,
	parakvv1.KeyValue_Transact_FullMethodName:   certs.RoleWriter,
}

func getMethodRole(method string) certs.Role {
	if role, found := rolesByMethod[method]; found {
		return role
	}
	if isMethodOf(parakvv1.Membership_ServiceDesc.ServiceName, method) {
		return certs.RoleNode
	}
	return certs.RoleAdmin
}

// isMethodOf allows for a missing leading slash, as gRPC's dispatch may.
func isMethodOf(service, method string) bool {
	return strings.HasPrefix(strings.TrimPrefix(method, "/"), service+"/")
}

// admitCall authorizes a gRPC call and pins its connection.
func admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := authorizeCall(ctx, call)
	if err != nil {
		return ctx, err
	}
	switch {
	case isMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, call.FullMethodName) && call.FullMethodName != parakvv1.KeyValue_GetCluster_FullMethodName,
		isMethodOf(parakvv1.ChangeFeed_ServiceDesc.ServiceName, call.FullMethodName):
		err = listener.PinCall(ctx, listener.PriorityClient)
	case isMethodOf(parakvv1.Membership_ServiceDesc.ServiceName, call.FullMethodName):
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
	role := listener.GetCallerRole(ctx)
	failure := listener.CheckRole(role, getMethodRole(call.FullMethodName), call.FullMethodName)
	switch {
	case failure == nil:
		return ctx, nil
	case role == certs.RoleReader && (call.FullMethodName == parakvv1.KeyValue_CommitBatch_FullMethodName || call.FullMethodName == parakvv1.KeyValue_Transact_FullMethodName):
		return context.WithValue(ctx, denialKey{}, failure), nil
	case isMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, call.FullMethodName):
		return ctx, ConvertError(failure)
	default:
		return ctx, buildStatus(codes.PermissionDenied, failure)
	}
}

// authorizeRequest checks one request of a multiplexed stream. A denied step
// leaves a gap in the step numbers, so its transaction cannot commit without it.
func authorizeRequest(role certs.Role, request *parakvv1.Request) *parakvv1.Error {
	if request.RestoreId != 0 {
		return listener.CheckRole(role, certs.RoleAdmin, "a request with restore_id")
	}
	switch request.Body.(type) {
	case nil, *parakvv1.Request_Get, *parakvv1.Request_Scan, *parakvv1.Request_OpenSnapshot:
		return listener.CheckRole(role, certs.RoleReader, "a read")
	case *parakvv1.Request_CommitBatch:
		return listener.CheckRole(role, certs.RoleWriter, "a commit")
	case *parakvv1.Request_Step:
		return listener.CheckRole(role, certs.RoleWriter, "a transaction")
	case *parakvv1.Request_GetOutcome:
		return listener.CheckRole(role, certs.RoleWriter, "an outcome query")
	default:
		return listener.CheckRole(role, certs.RoleAdmin, "the request")
	}
}
