package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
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
	if readTimestamp < writeTimestamp {
		t.Fatalf("the reader has commit_timestamp=%d, expected at least the writer's %d", readTimestamp, writeTimestamp)
	}
	var err error
	if readTimestamp == writeTimestamp {
		err = fmt.Errorf("the reader and the writer both have commit_timestamp=%d", readTimestamp)
	}
	testcheck.ExpectFailure(t, "A read-only commit can share its timestamp", err)
}
