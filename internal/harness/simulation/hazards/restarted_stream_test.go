package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The final comparison of the replicas finds any skipped row.
func TestRowStreamThatItsSourceRestartedSkipsNoRow(t *testing.T) {
	const retention = 4 * time.Second
	for name, restartsFirst := range map[string]bool{"before the first chunk arrives": true, "after the first chunk arrives": false} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10, Settings: directory.Settings{HistoryRetention: retention, OutcomeRetention: retention}})
			_, receiver, _ := s.getInitialMembers(bob)
			killHosts(receiver)
			s.commitBulkRows()
			// These rows fill the first chunks. Each has an older version, whose expiry moves the ends of the chunks.
			for version := range 2 {
				s.commitBatch(makePuts(bob+"!", 400, fmt.Sprint(version, strings.Repeat("v", 100)))...)
			}
			chunks := s.holdMessages(messages{class: snapshotChunks, key: bob, to: receiver})
			s.restartHosts(receiver)
			s.waitUntil("the first chunk of rows", func() bool {
				if count := chunks.countMessages(); count > 0 && snapshotRows(chunks.envelopes[count-1].Body) {
					return true
				}
				chunks.deliverMessages()
				return false
			})
			// The source drops the stream without these repetitions of the first request.
			probes := s.holdMessages(messages{class: matchKinds(wire.KindSnapshotRequest), key: bob, from: receiver})
			s.runFor(4 * retention)
			s.requireEvent("version_collected")
			if restartsFirst {
				probes.releaseMessages()
			} else {
				chunks.releaseMessages()
			}
			s.runFor(100 * time.Millisecond)
			probes.releaseMessages()
			chunks.releaseMessages()
			s.waitUntil("the receiver has its rows", func() bool { return !s.inspectReplica(bob, receiver).HasRowGaps })
		})
	}
}
