package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// checkInterruptedRowStream calls interruptReceiver every 3 s, during a stream that needs over 4 s.
// It returns an error unless the stream finishes.
func checkInterruptedRowStream(t *testing.T, interruptReceiver func(*script, *simulation.Host)) error {
	const maxInterruptionCount = 8
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10})
	_, receiver, _ := s.getInitialMembers(bob)
	killHosts(receiver)
	s.commitBulkRows()
	s.cluster.Network.BytesPerSecond = slowLinkBytesPerSecond
	s.restartHosts(receiver)
	s.awaitEvent("snapshot_sent")
	s.runFor(3 * time.Second)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, receiver).HasRowGaps, true)
	for range maxInterruptionCount {
		interruptReceiver(s, receiver)
		if s.runFor(3 * time.Second); !s.inspectReplica(bob, receiver).HasRowGaps {
			return nil
		}
	}
	return fmt.Errorf("the replica has row gaps after interruption_count=%d", maxInterruptionCount)
}

func TestRowStreamOutlastsShortInterruptions(t *testing.T) {
	const duration = 500 * time.Millisecond
	for name, interruptReceiver := range map[string]func(*script, *simulation.Host){
		"lost connections": func(s *script, receiver *simulation.Host) {
			for _, peer := range s.listHostsExcept(receiver) {
				peer.GetNode().ReportConnectionLost(receiver.GetID())
				receiver.GetNode().ReportConnectionLost(peer.GetID())
			}
		},
		"partition": func(s *script, receiver *simulation.Host) {
			reconnect := s.cluster.Network.Isolate(receiver)
			s.runFor(duration)
			reconnect()
		},
		"pause": func(s *script, receiver *simulation.Host) {
			receiver.Pause()
			s.runFor(duration)
			receiver.Resume()
		},
	} {
		t.Run(name, func(t *testing.T) { testcheck.RequireNoError(t, checkInterruptedRowStream(t, interruptReceiver)) })
	}
}

func TestRowStreamContinuesAfterRestarts(t *testing.T) {
	testcheck.RequireNoError(t, checkInterruptedRowStream(t, func(s *script, receiver *simulation.Host) {
		killHosts(receiver)
		s.restartHosts(receiver)
	}))
}
