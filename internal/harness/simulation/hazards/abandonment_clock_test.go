package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestAbandonmentEndsTheSnapshotOfALostCommitFromClocksThatWereAhead(t *testing.T) {
	const offset = 20 * time.Second
	s := startScript(t)
	absent, faulty, lagging := s.getInitialMembers(bob)
	others := slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool {
		return host == absent || host == faulty || host == lagging
	})
	var lostAt hlc.Timestamp
	g := startWaitingGroupIn(s, bob, func(s *script, _ *simulation.Host) func() {
		crashHosts(others...)
		absent.WallClockOffset, faulty.WallClockOffset = offset, offset
		s.runFor(3 * time.Second)
		lostAt = s.submitBatch(absent, makeAdd(bob, 10)).requireCommit()
		crashHosts(absent, faulty)
		absent.WallClockOffset, faulty.WallClockOffset = 0, 0
		s.restartHosts(others...)
		return absent.Restart
	})
	g.abandonAbsentNode()
	g.commitBatch(makeAdd(bob, 1))
	g.runFor(offset)
	var violation error
	read := g.submitGetAt(lostAt, bob)
	if response := read.awaitResponse(); response.GetError() == nil {
		violation = fmt.Errorf("a read at timestamp=%d of a lost commit returned rows=%s", lostAt, formatRows(response.GetGet().Rows))
	} else {
		read.requireError(reasonHistoryExpired)
	}
	testcheck.ExpectFailure(t, "An abandonment ends no timestamp that leads the remaining clocks", violation)
}
