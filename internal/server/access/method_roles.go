package access

import (
	"strings"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// rolesByMethod lists the gRPC methods that need less than the admin role.
var rolesByMethod = map[string]certs.Role{
	healthv1.Health_Check_FullMethodName:                                   certs.RoleMonitor,
	healthv1.Health_List_FullMethodName:                                    certs.RoleMonitor,
	healthv1.Health_Watch_FullMethodName:                                   certs.RoleMonitor,
	reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName:      certs.RoleMonitor,
	reflectionv1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: certs.RoleMonitor,

	parakvv1.KeyValue_GetCluster_FullMethodName:   certs.RoleMonitor,
	parakvv1.KeyValue_Get_FullMethodName:          certs.RoleReader,
	parakvv1.KeyValue_Scan_FullMethodName:         certs.RoleReader,
	parakvv1.KeyValue_OpenSnapshot_FullMethodName: certs.RoleReader,
	// AuthorizeRequest checks each request on the stream.
	parakvv1.KeyValue_Multiplex_FullMethodName: certs.RoleMonitor,

	parakvv1.ChangeFeed_ReadChanges_FullMethodName: certs.RoleReader,

	parakvv1.Expiry_ListExpiryRules_FullMethodName: certs.RoleReader,
	parakvv1.Expiry_CountRows_FullMethodName:       certs.RoleReader,

	parakvv1.Monitoring_SampleNode_FullMethodName:         certs.RoleMonitor,
	parakvv1.Monitoring_ListGroups_FullMethodName:         certs.RoleMonitor,
	parakvv1.Monitoring_InspectTransaction_FullMethodName: certs.RoleReader,
	parakvv1.Monitoring_ListLocks_FullMethodName:          certs.RoleReader,

	parakvv1.Tracing_ListSlowTransactions_FullMethodName:  certs.RoleMonitor,
	parakvv1.Transactions_ListTransactions_FullMethodName: certs.RoleMonitor,

	// A backup or an export then needs no certificate that can change data.
	parakvv1.Bulk_ListRanges_FullMethodName:  certs.RoleReader,
	parakvv1.Bulk_HoldHistory_FullMethodName: certs.RoleReader,
	parakvv1.Bulk_GetRestore_FullMethodName:  certs.RoleMonitor,

	parakvv1.Cluster_GetSettings_FullMethodName: certs.RoleMonitor,

	parakvv1.KeyValue_CreateTransactionId_FullMethodName: certs.RoleWriter,
	parakvv1.KeyValue_CommitBatch_FullMethodName:         certs.RoleWriter,
	// GetOutcome can abort a transaction, and even the reads of a transaction can take locks.
	parakvv1.KeyValue_GetOutcome_FullMethodName: certs.RoleWriter,
	parakvv1.KeyValue_Transact_FullMethodName:   certs.RoleWriter,
}

// GetMethodRole returns the lowest role that may call a gRPC method.
func GetMethodRole(method string) certs.Role {
	if role, found := rolesByMethod[method]; found {
		return role
	}
	if IsMethodOf(parakvv1.Membership_ServiceDesc.ServiceName, method) {
		return certs.RoleNode
	}
	return certs.RoleAdmin
}

// IsMethodOf reports whether a gRPC method belongs to service.
func IsMethodOf(service, method string) bool { return isMethodWithPrefix(method, service+"/") }

// isMethodWithPrefix allows for a missing leading slash, as gRPC's dispatch may.
func isMethodWithPrefix(method, prefix string) bool {
	return strings.HasPrefix(strings.TrimPrefix(method, "/"), prefix)
}
