package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestRemovalOfAnAbsentRuleSupersedesADelayedRequest(t *testing.T) {
	endpoint, pool := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}).Endpoints[0], &adminclient.Pool{}
	defer pool.Close()
	connection, err := pool.GetConnection(endpoint)
	testcheck.RequireNoError(t, err)
	service := parakvv1.NewExpiryClient(connection)
	listed, err := service.ListExpiryRules(t.Context(), &parakvv1.ListExpiryRulesRequest{})
	testcheck.RequireNoError(t, err)

	var output strings.Builder
	code := runCommand(t.Context(), []string{"expiry", "remove", "--prefix", "a/", "--timeout", "1m", "--endpoints", endpoint}, strings.NewReader(""), &output, &output)
	if code != exitFailure || !strings.Contains(output.String(), "no rule has") {
		t.Fatalf("exit_code=%d output=%q, expected that there is no rule", code, &output)
	}
	rule := &parakvv1.ExpiryRule{Prefix: []byte("a/"), AgeMicroseconds: uint64(time.Second.Microseconds())}
	_, err = service.SetExpiryRule(t.Context(), &parakvv1.SetExpiryRuleRequest{Rule: rule, ObservedDirectoryVersion: listed.DirectoryVersion})
	if status.Code(err) != codes.Aborted {
		t.Errorf("error=%v, expected ABORTED", err)
	}
}
