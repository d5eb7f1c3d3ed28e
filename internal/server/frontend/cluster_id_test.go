package frontend

import (
	"testing"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestNodeWithoutAClusterRefusesTheHeadersOfACallWithAClusterID(t *testing.T) {
	frontend := Frontend{GetBackend: func() (*Backend, error) { return nil, status.Error(codes.Aborted, "the node is starting") }}
	for method, expected := range map[string]codes.Code{
		parakvv1.KeyValue_Transact_FullMethodName:   codes.Unavailable,
		parakvv1.KeyValue_Get_FullMethodName:        codes.Unavailable,
		parakvv1.Expiry_DeleteSpan_FullMethodName:   codes.Unavailable,
		parakvv1.Admin_GetNodeStatus_FullMethodName: codes.OK,
		healthv1.Health_Check_FullMethodName:        codes.OK,
	} {
		if err := frontend.checkClusterID(method, []string{parakvv1.FormatClusterID(1)}); status.Code(err) != expected {
			t.Errorf("method=%s got error=%v, expected code=%v", method, err, expected)
		}
		if err := frontend.checkClusterID(method, nil); err != nil {
			t.Errorf("method=%s without a cluster ID got error=%v", method, err)
		}
	}
}
