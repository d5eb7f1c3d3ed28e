package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestHandoverOfTooManyLockBytesFreezesNothingUntilTheyFit(t *testing.T) {
	s := startScript(t)
	var writers []*transaction
	for index := range 3 {
		writer := s.beginTransaction(s.coordinator, alice)
		writer.submitWrites(makePuts(fmt.Sprintf("%s/%d", bobSavings, index), 12, strings.Repeat("x", 1000<<10))...).awaitSuccess()
		writer.submitGet(alice).awaitSuccess()
		writers = append(writers, writer)
	}
	s.awaitLockCount(bob, 36)
	s.requestHandover(bobSavings, s.findGroup(carol))
	s.runFor(1500 * time.Millisecond)
	s.requireEventCount("handover_frozen", 0)
	s.requireEventCount("handover_withdrawn", 0)

	writers[0].submitCommit().requireCommit()
	requireEqual(s, "group", s.awaitHandover(bobSavings), s.findGroup(carol))
	s.requireEventCount("handover_frozen", 1)
	for _, writer := range writers[1:] {
		writer.submitCommit().requireCommit()
	}
}
