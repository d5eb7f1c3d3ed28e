package access

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

func TestRequestWithRestoreIDNeedsTheAdminRole(t *testing.T) {
	for _, request := range []*parakvv1.Request{
		{Body: &parakvv1.Request_Get{}}, {Body: &parakvv1.Request_Scan{}}, {Body: &parakvv1.Request_OpenSnapshot{}},
		{Body: &parakvv1.Request_CommitBatch{}}, {Body: &parakvv1.Request_Step{}}, {Body: &parakvv1.Request_GetOutcome{}},
	} {
		request.RestoreId = 7
		for role, isDenied := range map[certs.Role]bool{certs.RoleReader: true, certs.RoleWriter: true, certs.RoleAdmin: false} {
			if failure := (&Caller{Role: role}).AuthorizeRequest(request); (failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED) != isDenied {
				t.Errorf("role=%v body=%T has failure=%v, expected is_denied=%v", role, request.Body, failure, isDenied)
			}
		}
	}
}
