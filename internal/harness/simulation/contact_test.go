package simulation

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestOnlyAFaultOfTheCoordinatorOrOfAMajorityIsLostContact(t *testing.T) {
	// The hosts are in the zones a, b, c, a, b and c. The first is the coordinator.
	for name, test := range map[string]struct {
		injectFault func(n *Network, hosts []*Host)
		expected    bool
	}{
		"no fault":             {func(*Network, []*Host) {}, false},
		"one zone down":        {func(_ *Network, h []*Host) { h[1].Crash(CrashProcess); h[4].Pause() }, false},
		"another node cut off": {func(n *Network, h []*Host) { n.Isolate(h[2]) }, false},
		"two zones":            {func(_ *Network, h []*Host) { h[1].StallDisk(); h[2].Pause() }, true},
		"paused coordinator":   {func(_ *Network, h []*Host) { h[0].Pause() }, true},
		"isolated coordinator": {func(n *Network, h []*Host) { n.Isolate(h[0]) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, err := NewCluster(Config{Seed: 1, NodeCount: 6})
			testcheck.RequireNoError(t, err)
			defer c.Close()
			testcheck.RequireNoError(t, c.WaitUntilConverged(startupTimeout))
			test.injectFault(c.Network, c.Hosts)
			for _, isLate := range []bool{false, true} {
				a, call := &attempt{}, &Call{host: c.Hosts[0], Submitted: c.Now(), isDelivered: true}
				a.Invoked = c.Now()
				c.completeCall(call, &parakvv1.Response{Body: &parakvv1.Response_Error{Error: &parakvv1.Error{Reason: parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS}}})
				if !isLate {
					testcheck.RequireNoError(t, c.RunUntil(time.Second, call.IsDone))
				}
				(&client{workload: &workload{cluster: c, injector: &injector{disruptionCount: 1}}}).judgeAmbiguity(a, call)
				testcheck.RequireNoError(t, c.RunUntil(time.Second, call.IsDone))
				if a.LostContact != test.expected {
					t.Errorf("is_late=%t: lost_contact=%t, expected %t", isLate, a.LostContact, test.expected)
				}
			}
		})
	}
}
