package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// transferLeases starts to move each lease of host to the group's last replica.
func transferLeases(host *Host) {
	p := host.process
	p.execute(func() {
		for _, group := range p.node.GetDirectory().Groups {
			if group.ID != kv.SystemGroupID && group.Replicas[0].Node() == host.GetID() {
				p.node.TransferLease(group.ID, group.Replicas[len(group.Replicas)-1].Node(), func(error) {})
			}
		}
	})
}

func TestElectionEndsWithAStallOfAllDisks(t *testing.T) {
	const maxResumeSpread, maxExcess = 30 * time.Millisecond, 200 * time.Millisecond
	for name, startElection := range map[string]func(*Host){
		"transfer": transferLeases,
		"crash":    func(host *Host) { host.Crash(CrashPowerLoss) },
	} {
		for _, stallTime := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", stallTime), func(t *testing.T) {
				t.Parallel()
				l := startTransferLoad(t)
				leader, window, faultAt := l.getLeaseholderHost(), l.metrics.StartWindow(), l.now
				for _, host := range l.Hosts {
					host.StallDisk()
					l.Schedule(stallTime-time.Duration(l.random.Int64N(int64(maxResumeSpread))), host.ResumeDisk)
				}
				l.runLoad(10 * transferGap)
				startElection(leader)
				l.runLoad(stallTime + 2*timelineInterval)
				l.finishLoad(faultAt)
				if window.GetEventCounts()[metrics.LeaderElected.String()] == 0 {
					t.Error("leader_elected=0, expected an election")
				}
				if slowest := l.getLatency(faultAt, l.now, 100); slowest > stallTime+maxExcess {
					t.Errorf("slowest_transfer=%v exceeds stall_time=%v by more than %v", slowest, stallTime, maxExcess)
				}
			})
		}
	}
}

// Each leader's shards lag because of their own backlog, while the control loops and the followers wait much less.
func TestBacklogAfterAStallOfAllDisksMovesNoLease(t *testing.T) {
	t.Parallel()
	const batchTime, batchGap = 60 * time.Millisecond, 200 * time.Millisecond
	l := startTransferLoad(t)
	window, leader := l.metrics.StartWindow(), l.getLeaseholderHost()
	for range 2 {
		l.stallDisks(time.Second)
		for range 3 * time.Second / batchGap {
			leader.StallShard(0, batchTime)
			l.runLoad(batchGap)
		}
	}
	requireNoEvents(t, window, metrics.JitterDetected, metrics.SlownessDetected, metrics.LeaderElected)
}
