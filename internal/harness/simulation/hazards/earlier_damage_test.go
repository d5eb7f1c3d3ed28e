package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// detectionPeriod is the time that a cluster gets to find the damage of an earlier build.
const detectionPeriod = 20 * time.Second

// checkSavings returns an error unless a read finds the row of openSavings.
func (s *script) checkSavings() error {
	s.Helper()
	if response := s.submitGet(bobSavings).awaitResponse(); formatRows(response.GetGet().GetRows()) != "bob/savings=0" {
		return fmt.Errorf("response=%v, expected bob/savings=0", response)
	}
	return nil
}

// ClearRows leaves the state of a copy that skipped rows: intact tables without them.
func TestReplicaThatWasCopiedWithoutARowServesIt(t *testing.T) {
	s := startScript(t).openSavings()
	_, incomplete, _ := s.getInitialMembers(bob)
	incomplete.ClearRows(kv.Span{Start: []byte(bobSavings), End: []byte(carol)})
	s.runFor(detectionPeriod)
	s.transferLease(bob, incomplete)
	s.requireSuccess(s.checkSavings())
}

// An application can overwrite a key on which the replicas differ, whichever replica holds the lease.
func TestWriteRepairsAKeyThatOnlyOneReplicaHas(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		for _, leaseholderHasRow := range []bool{false, true} {
			t.Run(fmt.Sprintf("is_deleted=%t,leaseholder_has_row=%t", isDeleted, leaseholderHasRow), func(t *testing.T) {
				s := startScript(t).openSavings()
				s.waitUntilConverged()
				complete, second, third := s.getInitialMembers(bob)
				span := kv.Span{Start: []byte(bobSavings), End: []byte(carol)}
				second.ClearRows(span)
				third.ClearRows(span)
				if s.runFor(time.Second); !leaseholderHasRow {
					s.transferLease(bob, second)
				}
				requireEqual(s, "leaseholder_has_row", s.checkSavings() == nil, leaseholderHasRow)
				write := makePut(bobSavings, "0")
				if isDeleted {
					write = makeDelete(bobSavings)
				}
				s.commitBatch(write)
				for _, host := range []*simulation.Host{third, complete, second} {
					s.transferLease(bob, host)
					row := s.submitGet(bobSavings).awaitSuccess().GetGet().GetRows()[0]
					requireEqual(s, "exists", row.GetExists(), !isDeleted)
				}

				// The script's final comparison includes old versions.
				complete.Wipe()
			})
		}
	}
}

// misrouteSavings leaves the state that followed a join with amended routes: a handover
// to the group of carol has ended, and its range has the source's route.
func (s *script) misrouteSavings() {
	s.Helper()
	s.cluster.HasInjectedDifference = true
	reports := s.holdMessages(messages{class: matchKinds(wire.KindHandoverReport)})
	s.requestHandover(bobSavings, s.findGroup(carol))
	reports.awaitMessage()
	s.editDirectory(func(next *directory.Directory) error {
		next.Handovers = nil
		return nil
	})
	reports.releaseMessages()
}

func TestRangeThatTheDirectoryRoutesToItsFormerGroupIsServed(t *testing.T) {
	s := startScript(t).openSavings()
	s.misrouteSavings()
	s.runFor(detectionPeriod)
	s.requireSuccess(s.checkSavings())
}
