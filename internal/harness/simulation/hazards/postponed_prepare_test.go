package hazards

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestCommitThatABacklogPostponesReleasesItsLocksInOtherGroups(t *testing.T) {
	for name, useLockedKey := range map[string]func(s *script, older *transaction){
		"read":         func(s *script, _ *transaction) { s.submitGet(alice).requireRows("alice=100") },
		"older writer": func(_ *script, older *transaction) { older.submitCommit(makePut(alice, "older")).requireCommit() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			_, first, second := s.getInitialMembers(bob)
			s.reportBacklog(first)
			endBacklog := s.reportBacklog(second)
			older := s.beginTransaction(s.coordinator, alice)
			older.submitWrites(makePut(carol, "older")).awaitSuccess()
			s.runFor(10 * time.Millisecond)
			submitLargeBatch := func() *transaction {
				return s.submitBatch(s.rival, makePut("bob/large", strings.Repeat("v", 64<<10)), makePut(alice, "large"))
			}
			large := submitLargeBatch()
			s.awaitLockCount(alice, 1)
			s.awaitEvent("write_delayed_by_backlog")
			useLockedKey(s, older)
			large.requireError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
			large.queryOutcome().requireOutcome(outcomeAborted)

			// A commit that blocks no other request outlasts the backlog.
			retry := submitLargeBatch()
			s.runFor(1500 * time.Millisecond)
			retry.requirePending()
			endBacklog()
			retry.requireCommit()
			s.submitGet(alice).requireRows("alice=large")
		})
	}
}
