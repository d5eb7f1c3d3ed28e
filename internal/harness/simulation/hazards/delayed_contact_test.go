package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestDelayedHeartbeatReplyLetsNoStoppedNodeVouchForARollback(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("is_delivered=", isDelivered), func(t *testing.T) {
			s := startScript(t)
			intact, faulty, lagging := s.getInitialMembers(bob)
			s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
			replies := s.holdMessages(messages{class: matchKinds(wire.KindHeartbeatReply), from: lagging, to: faulty})
			replies.awaitMessage()
			killHosts(lagging)
			s.runFor(time.Second)
			if isDelivered {
				replies.releaseMessages()
			} else {
				replies.dropMessages()
			}
			s.runFor(quietPeriod / 2)
			olderDisk := faulty.CopyDisk()
			s.commitBatch(makeAdd(bob, 10))
			killHosts(intact)
			faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
			s.restartHosts(faulty, lagging)
			s.runFor(3 * time.Second)
			s.observer = lagging
			var violation error
			if get := s.submitGet(bob).awaitResponse().GetGet(); get != nil && formatRows(get.Rows) != "bob=110" {
				violation = fmt.Errorf("rows=%s, expected bob=110 or an error", formatRows(get.Rows))
			}
			if !isDelivered {
				s.requireSuccess(violation)
				return
			}
			testcheck.ExpectFailure(t, "A delayed heartbeat reply can hide a rollback", violation)
			intact.Wipe()
		})
	}
}
