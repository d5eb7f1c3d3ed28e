package hazards

import (
	"testing"
	"time"
)

func TestReadOnlyCommitHasAUniqueTimestamp(t *testing.T) {
	s := startScript(t)
	reader := s.beginTransaction(s.coordinator, alice)
	held := s.holdMessages(messages{class: reads, key: bob})
	read := makeGetStep(false, alice, bob)(reader)
	s.runFor(20 * time.Millisecond)
	writeTimestamp := s.submitBatch(s.rival, makePut(bob, "1")).requireCommit()
	held.releaseMessages()
	read.awaitSuccess()
	readTimestamp := reader.submitCommit().requireCommit()
	requireBelow(s, "the writer's commit_timestamp", writeTimestamp, readTimestamp)
}
