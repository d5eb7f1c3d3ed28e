package hazards

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// bobSavings starts in bob's range. A script names a group by the key that it
// had at the start, also after a handover.
const bobSavings = "bob/savings"

// openSavings gives bobSavings a balance of 0.
func (s *script) openSavings() *script {
	s.Helper()
	s.commitBatch(makePut(bobSavings, "0"))
	s.waitUntilConverged()
	return s
}

// editDirectory commits a change through the system group's leaseholder.
func (s *script) editDirectory(change func(next *directory.Directory) error) {
	s.Helper()
	s.editDirectoryOn(s.cluster.Hosts[0], change)
}

// editDirectoryOn commits a change of the directory that proposer has cached.
func (s *script) editDirectoryOn(proposer *simulation.Host, change func(next *directory.Directory) error) {
	s.Helper()
	var isDone bool
	proposer.GetNode().EditDirectory(simulation.MakeEdit(change), simulation.IgnoreCompetingChange, func(err error) {
		if isDone = true; err != nil {
			s.Error(err)
		}
	})
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return isDone }))
}

// requestHandover makes key the start of a range, and asks for that range to pass to target.
func (s *script) requestHandover(key string, target kv.GroupID) {
	s.Helper()
	s.editDirectory(func(next *directory.Directory) error {
		if _, err := next.SplitRanges([]byte(key)); err != nil {
			return err
		}
		return next.RequestHandover(next.FindGroup([]byte(key)), target, []int{next.FindRangeIndex([]byte(key))})
	})
}

// awaitHandover returns the group that has key once no handover is pending.
func (s *script) awaitHandover(key string) kv.GroupID {
	s.Helper()
	s.requireSuccess(s.cluster.RunUntil(convergenceTimeout, func() bool { return len(s.cluster.GetLatestDirectory().Handovers) == 0 }))
	return s.cluster.GetLatestDirectory().FindGroup([]byte(key))
}

// handOver passes the range that starts at key to the group in which targetKey started.
func (s *script) handOver(key, targetKey string) {
	s.Helper()
	s.requestHandover(key, s.findGroup(targetKey))
	requireEqual(s, "group of "+key, s.awaitHandover(key), s.findGroup(targetKey))
}

// awaitDirectory waits until the hosts have the latest directory.
func (s *script) awaitDirectory(hosts ...*simulation.Host) {
	s.Helper()
	for _, host := range hosts {
		s.waitUntil(host.String()+" has the latest directory", func() bool {
			return host.GetNode().GetDirectory().Version == s.cluster.GetLatestDirectory().Version
		})
	}
}

// makeSplitTransfer moves 10 from alice to each of two keys that share a Prepare.
func makeSplitTransfer() operations {
	return operations{makeAdd(alice, -20), makeAdd(bob, 10), makeAdd(bobSavings, 10)}
}

func (s *script) requireSplitTransferCount(count int) {
	s.Helper()
	s.submitGet(alice, bob, bobSavings).requireRows(fmt.Sprintf("alice=%d bob=%d bob/savings=%d", 100-20*count, 100+10*count, 10*count))
}
