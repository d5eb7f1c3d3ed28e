package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The held redirects stand for responses to probes that are queued behind other data.
func TestLeaseholderWithLateProbeResponsesIsUnavailableOnlyIfItSendsNoData(t *testing.T) {
	for _, sendsData := range []bool{true, false} {
		t.Run(fmt.Sprint("sends_data=", sendsData), func(t *testing.T) {
			s := startScript(t)
			leader, host, _ := s.getInitialMembers(alice)
			if !sendsData {
				host = s.observer // It has no replica of the group.
			}
			requests := s.holdMessages(messages{class: reads, from: host})
			probeResponses := s.holdMessages(messages{class: redirects, from: leader})
			get := s.submitRequest(host, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: makeGetRequest([]string{alice})}})
			requests.awaitMessage()
			requests.dropMessages()
			s.injectFrame(leader, host, 0, wire.Envelope{Group: s.findGroup(alice), CallID: requests.envelopes[0].CallID, Body: &wire.Redirect{}})
			for s.cluster.Now()-get.Submitted < 4*time.Second {
				s.commitBatch(makePut(alice+"/other", "1"))
				s.runFor(20 * time.Millisecond)
			}
			if probeResponses.releaseMessages(); sendsData {
				get.requireRows("alice=100")
			} else {
				get.requireError(reasonUnavailable)
				requireBelow(s, "latency", get.Completed-get.Submitted, 2*time.Second)
			}
		})
	}
}
