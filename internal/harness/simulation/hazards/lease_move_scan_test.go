package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// The get is the control. A scan that did not keep its bound could wait again after every move.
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
			requireEqual(s, "is_scan_done", scan.IsDone(), true)
			laterReplies.releaseMessages()
			scan.awaitSuccess()
		})
	}
}

// Each group's lease moves about every 250 ms, which is less than a small scan needs for its two waits.
func TestContinuousLeaseMovesStarveNoScanOfBusyKeys(t *testing.T) {
	const scanCount, transfersPerMove, transfersPerScan = 30, 5, 10
	for _, limit := range []uint32{20, 2000} {
		t.Run(fmt.Sprintf("limit=%d", limit), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{OmitsSchedulingStalls: true})
			s.cluster.Network.ZoneDelay = 25 * time.Millisecond
			s.runFor(5 * time.Second)
			keys := []string{alice + "/busy", audit + "/busy", batch + "/busy", bob + "/busy", carol + "/busy"}
			for _, key := range keys {
				s.commitBatch(makePut(key, "1000000"))
			}
			var scans []call
			for index := 0; len(scans) < scanCount || slices.ContainsFunc(scans, func(scan call) bool { return !scan.IsDone() }); index++ {
				if index%transfersPerScan == 0 && len(scans) < scanCount {
					scans = append(scans, s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{}, Reverse: true, Limit: limit, IsLimitFinal: true}))
				}
				s.submitBatch(s.rival, makeAdd(keys[index%len(keys)], -1), makeAdd(keys[(index+2)%len(keys)], 1))
				if index%transfersPerMove == 0 {
					s.rotateLease(keys[index/transfersPerMove%len(keys)])
				}
				s.runFor(10 * time.Millisecond)
			}
			for _, scan := range scans {
				scan.requireLatency(0, 3*time.Second)
			}
		})
	}
}

// rotateLease starts a transfer of the lease of the key's group to its next member.
func (s *script) rotateLease(key string) {
	leader, firstFollower, secondFollower := s.getInitialMembers(key)
	members := []*simulation.Host{leader, firstFollower, secondFollower}
	s.startLeaseTransfer(key, members[(slices.Index(members, s.awaitLeaseholder(key).Host)+1)%len(members)])
}

func TestScanAfterLeaseMovesIncludesTheCommitThatItAwaited(t *testing.T) {
	for moveCount := 1; moveCount <= 3; moveCount++ {
		t.Run(fmt.Sprintf("move_count=%d", moveCount), func(t *testing.T) {
			s := startScript(t)
			replies := s.stageTransferAt(s.coordinator, 1)
			scan := s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob), End: []byte(bob + "0")}, Limit: 20, IsLimitFinal: true})
			for range moveCount {
				scan.requirePending()
				s.rotateLease(bob)
				s.runFor(50 * time.Millisecond)
			}
			scan.requirePending()
			replies.releaseMessages()
			requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), bob+"=110")
		})
	}
}
