package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestQueuedCommitDoesNotStartAfterARestoreHasClosedTheCluster(t *testing.T) {
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: 1, ShardCount: 1})
	replies := s.holdMessages(messages{class: readReplies, to: s.observer})
	s.submitGet(alice)
	replies.awaitMessage()
	queued := s.submitBatch(s.observer, makePut(carol, "1"))
	queued.requirePending()
	s.setRestore(true, 0)
	s.runFor(quietPeriod)
	replies.releaseMessages()
	queued.requireError(reasonUnavailable)
	s.setRestore(false, 0)
	s.runFor(quietPeriod)
	s.submitGet(carol).requireRows("carol=absent")
}
