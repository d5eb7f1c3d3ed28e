package hazards

import (
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// reportPressure makes a follower of the key's group report pressure until its next heartbeat reply.
func (s *script) reportPressure(key string, pressure wire.StoragePressure) {
	s.Helper()
	leader, follower, _ := s.getInitialMembers(key)
	replies := s.holdMessages(messages{class: heartbeatReplies, from: follower, to: leader})
	reply := *replies.awaitMessage().(*wire.HeartbeatReply)
	replies.dropMessages()
	reply.StoragePressure = pressure
	s.injectFrame(follower, leader, 0, wire.Envelope{Body: &reply})
}

func TestFullDiskOfOneVoterAbortsTheWholeTransferButNoDelete(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut("bob/old", "value"))
	s.reportPressure(bob, wire.PressureDiskFull)
	transfer, deletion := s.submitBatch(s.coordinator, makeTransfer(10)...), s.submitBatch(s.rival, makeDelete("bob/old"))

	transfer.requireError(parakvv1.ErrorReason_ERROR_REASON_DISK_FULL)
	deletion.requireCommit()
	transfer.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 100)
	s.runFor(quietPeriod)
	s.commitBatch(makeTransfer(10)...)
}

func TestBacklogDelaysALargeWriteButNoTransfer(t *testing.T) {
	s := startScript(t)
	s.reportPressure(bob, wire.PressureBacklog)
	large := s.submitBatch(s.rival, makePut("bob/large", strings.Repeat("v", 64<<10)))
	s.commitBatch(makeTransfer(10)...)

	large.requirePending()
	large.requireCommit()
	s.requireEventCount("write_delayed_by_backlog", 1)
}
