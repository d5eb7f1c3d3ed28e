package simulation

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// moveFaultNames are the faults that begin during an election.
var moveFaultNames = []string{
	"crash", "crash_at_output", "pause", "pause_with_clock", "loop_stall", "partition", "one_way_partition", "partial_partition", "network_noise", "disk_stall", "clock_step",
}

// scheduleLeaseMoves starts many transfers at once, at intervals within duration, and a short fault during some of their elections.
func (r *run) scheduleLeaseMoves(duration time.Duration) {
	const transferCount, electionHopCount = 6, 6
	c, i := r.cluster, r.injector
	for delay := time.Duration(0); delay < duration-100*time.Millisecond; delay += i.random.sampleDuration(20*time.Millisecond, 250*time.Millisecond) {
		c.Schedule(delay, func() {
			for range transferCount {
				i.startLeaseTransfer()
			}
		})
		if i.random.sampleChance(0.4) {
			c.Schedule(delay+i.random.sampleDuration(time.Microsecond, electionHopCount*r.scenario.zoneDelay), func() {
				name := sampleElement(i.random, moveFaultNames...)
				c.Schedule(i.random.sampleDuration(time.Millisecond, 600*time.Millisecond), i.startFault(name, faultsByName[name]))
			})
		}
	}
}

func TestLeaseMoveSeedsKeepEveryGuarantee(t *testing.T) {
	const stride, minQueuedCount = 4, 100
	trace := openTrace(t)
	var transferCount, queuedCount atomic.Uint64
	runSeeds(stride, func(seed uint64) {
		s := generateScenario(seed)
		// The other faults are rare, so that most groups can move their leases.
		s.faultNames, s.meanFaultGap, s.roundDuration = moveFaultNames, 5*time.Second, 4*time.Second
		result, err := s.runWith(trace, func(r *run) error {
			err := errors.Join(r.cluster.WaitUntilConverged(startupTimeout), r.runClient(clientTimeout, (*client).openAccounts))
			if err != nil {
				return err
			}
			r.scheduleLeaseMoves(s.roundDuration)
			if err := r.executeRound(dataLossNone); err != nil {
				return err
			}
			return errors.Join(r.runClient(clientTimeout, (*client).auditStore), r.checkHistory())
		})
		if err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
		transferCount.Add(result.Counts["event.lease_transfer_started"])
		queuedCount.Add(result.Counts["event.request_awaited_lease"])
	})
	t.Logf("transfer_count=%d queued_count=%d", transferCount.Load(), queuedCount.Load())
	if *singleSeed == 0 && *seedCount >= defaultSeedCount && queuedCount.Load() < minQueuedCount {
		t.Errorf("queued_count=%d, expected at least %d requests to wait for a successor", queuedCount.Load(), minQueuedCount)
	}
}
