package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestDelayedHeartbeatReplyLetsNoStoppedNodeVouchForARollback(t *testing.T) {
	tests := []struct {
		name                          string
		isDelivered, isReceiverPaused bool
		// copyDelay is the time from the arrival of the reply to the state that the disk returns to.
		copyDelay time.Duration
	}{
		{name: "lost reply", copyDelay: quietPeriod / 2},
		{name: "reply delayed by the network", isDelivered: true, copyDelay: quietPeriod / 2},
		{name: "reply buffered during a pause", isDelivered: true, isReceiverPaused: true, copyDelay: 150 * time.Millisecond},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := startScript(t)
			intact, faulty, lagging := s.getInitialMembers(bob)
			s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
			replies := s.holdMessages(messages{class: matchKinds(wire.KindHeartbeatReply), from: lagging, to: faulty})
			replies.awaitMessage()
			killHosts(lagging)
			if test.isReceiverPaused {
				faulty.Pause()
			}
			s.runFor(time.Second)
			if test.isDelivered {
				replies.releaseMessages()
			} else {
				replies.dropMessages()
			}
			if test.isReceiverPaused {
				faulty.Resume()
			}
			s.runFor(test.copyDelay)
			olderDisk := faulty.CopyDisk()
			s.commitBatch(makeAdd(bob, 10))
			killHosts(intact)
			faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
			s.restartHosts(faulty, lagging)
			s.runFor(3 * time.Second)
			s.observer = lagging
			if get := s.submitGet(bob).awaitResponse().GetGet(); get != nil && formatRows(get.Rows) != "bob=110" {
				t.Fatalf("rows=%s, expected bob=110 or an error", formatRows(get.Rows))
			}
		})
	}
}
