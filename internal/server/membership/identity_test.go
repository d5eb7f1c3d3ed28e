package membership

import (
	"errors"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// A node that cannot dial its own address relies on this report.
func TestProbeReportsTheProcessAtTheCallersAddress(t *testing.T) {
	processes := startProcesses(t, 2)
	clone, err := Open(processes[0].config)
	if err != nil {
		t.Fatal(err)
	}
	for caller, expected := range map[*Member]error{processes[0].member.Load(): nil, clone: errIdentityConflict} {
		request := &parakvv1.ProbeRequest{Caller: caller.describeSelf(), ProbeCaller: true}
		response, err := processes[1].Probe(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		if err := checkReachedMember(request.Caller, response.MemberAtCallerAddress); !errors.Is(err, expected) {
			t.Errorf("error=%v, expected %v", err, expected)
		}
	}
}
