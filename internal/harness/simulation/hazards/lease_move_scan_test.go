package hazards

import (
	"errors"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The get is the control: it keeps its bound. A scan that does not can wait again after every move.
func TestWaitingScanIgnoresLaterLocksAfterALeaseMove(t *testing.T) {
	for name, movesLease := range map[string]bool{"the lease stays": false, "the lease moves": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			earlierReplies := s.stageTransferAt(s.coordinator, 1)
			get := s.submitGet(bob)
			scan := s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob), End: []byte(bob + "0")}, Limit: 2000, IsLimitFinal: true})
			scan.requirePending()
			laterReplies := s.stageTransferAt(s.rival, 2)
			if movesLease {
				s.moveLease(bob)
			}
			earlierReplies.releaseMessages()
			s.runFor(quietPeriod)
			requireEqual(s, "is_get_done", get.IsDone(), true)
			var violation error
			if !scan.IsDone() {
				violation = errors.New("the scan waits for a lock that was taken after its arrival")
			}
			laterReplies.releaseMessages()
			scan.awaitSuccess()
			if movesLease {
				testcheck.ExpectFailure(t, "Continuous lease moves starve scans of busy keys", violation)
			} else {
				s.requireSuccess(violation)
			}
		})
	}
}
