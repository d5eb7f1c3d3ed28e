package conformance

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCallLeavesAPausedNodeThatNoProbeReaches(t *testing.T) {
	if len(implementations) == 1 {
		t.Skip("the flag -driver is not set; .ci/tests/clients-test.sh sets it")
	}
	cluster := startCluster(t)
	var failures []error
	for _, subject := range implementations[1:] {
		e := environment{t, cluster, subject, binary(subject.name)}
		var hasStalled bool
		run := e.connectThroughProxy(outageTimeout, func(message proto.Message) error {
			if hasStalled || !isCommitRequest(message) {
				return nil
			}
			hasStalled = true
			return errStalled
		})
		if kind := run(makeBatch(makePut(e.prefix, "1"))).Error.Kind; kind != "" {
			e.checkEqual("the error of a stalled commit", kind, "unavailable")
			failures = append(failures, errors.New("the commit of client="+subject.name+" timed out"))
		}
	}
	testcheck.ExpectFailure(t, "Behind a gRPC proxy, a TypeScript or Python call can wait for a paused node", errors.Join(failures...))
}
