package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// submitDelayedOriginal submits a transaction whose Prepare of carol is held, and then a duplicate of it that conflicts only in carol.
func (s *script) submitDelayedOriginal() (original, duplicate *transaction, delayed *capture) {
	delayed = s.holdMessages(messages{class: prepares, key: carol, from: s.coordinator})
	original = s.submitBatch(s.coordinator, makePut(audit, "original"), makePutIfAbsent(carol, "original"))
	delayed.awaitMessage()
	s.runFor(quietPeriod / 10)
	duplicate = s.submitBatch(s.rival, makePut(batch, "duplicate"), makePutIfAbsent(carol, "duplicate"))
	return original, duplicate, delayed
}

func TestOriginalRevokesADuplicateWhoseEntryIsNotSynced(t *testing.T) {
	s := startScript(t)
	leader, firstFollower, secondFollower := s.getInitialMembers(carol)
	replicated := s.holdMessages(messages{class: appends, key: carol})
	s.stallDisk(leader)
	original, duplicate, delayed := s.submitDelayedOriginal()
	s.awaitProposal(carol, leader)
	delayed.releaseMessages()
	s.awaitEvent("duplicate_revoked")
	s.requireEventCount("lock_wait", 0)
	duplicate.requirePending()
	replicated.releaseMessages()
	s.healFaults()

	original.requireCommit()
	requireEqual(s, "operation_index", duplicate.requireError(reasonConditionFailed).Condition.OperationIndex, 1)
	s.restartHosts(leader, firstFollower, secondFollower)
	s.healFaults()
	duplicate.queryOutcome().requireOutcome(outcomeAborted)
	s.submitGet(audit, batch, carol).requireRows("audit=original batch=absent carol=original")
}

// The leader has neither committed nor applied the entry, but a follower has acknowledged it.
func TestDuplicateWithADirectAcknowledgementIsNotRevoked(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(carol)
	if leader.Zone == s.rival.Zone {
		s.coordinator, s.rival = s.rival, s.coordinator
	}
	s.holdMessages(messages{class: appendReplies, key: carol})
	s.holdMessages(messages{class: resolutions, key: carol})
	original, duplicate, delayed := s.submitDelayedOriginal()
	duplicate.requireCommit()
	delayed.releaseMessages()
	s.awaitEvent("lock_wait")
	s.requireEventCount("duplicate_revoked", 0)

	s.healFaults()
	original.requireError(reasonConditionFailed)
	s.submitGet(audit, batch, carol).requireRows("audit=absent batch=duplicate carol=duplicate")
}

func TestDuplicateCommitsIfItsRevocationIsLost(t *testing.T) {
	s := startScript(t)
	leader, firstFollower, secondFollower := s.getInitialMembers(carol)
	s.stallDisk(leader)
	s.holdMessages(messages{class: appendReplies, key: carol, to: leader})
	original, duplicate, delayed := s.submitDelayedOriginal()
	s.awaitProposal(carol, firstFollower)
	s.awaitProposal(carol, secondFollower)
	revocation := s.holdMessages(messages{class: appends, key: carol, from: leader})
	replies := s.recordMessages(messages{class: prepareReplies, key: carol, to: s.rival})
	delayed.deliverMessages()
	s.awaitEvent("duplicate_revoked")
	revocation.awaitMessage()
	crashHosts(leader)
	revocation.dropMessages()

	replies.awaitPrepareStatus(wire.PrepareReplicated)
	duplicate.requireCommit()
	s.healFaults()
	original.requireError(reasonConditionFailed)
	s.submitGet(audit, batch, carol).requireRows("audit=absent batch=duplicate carol=duplicate")
}
