package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	bulkBatchCount, bulkBatchRows, bulkValueBytes = 40, 25, 4000
	bulkBytes                                     = bulkBatchCount * bulkBatchRows * bulkValueBytes
	// slowLinkBytesPerSecond needs 4 s for bulkBytes, and 1 s for a chunk or an append of the maximum size.
	slowLinkBytesPerSecond = 1 << 20
)

func (s *script) commitBulkRows() {
	s.Helper()
	for batchIndex := range bulkBatchCount {
		s.commitBatch(makePuts(fmt.Sprintf("%s/%d", bob, batchIndex), bulkBatchRows, strings.Repeat("v", bulkValueBytes))...)
	}
}

// measureCommitsUntil returns the highest latency of adds to key until isDone.
func (s *script) measureCommitsUntil(key string, timeout time.Duration, isDone func() bool) (maxLatency time.Duration) {
	s.Helper()
	for deadline := s.cluster.Now() + timeout; !isDone(); s.runFor(10 * time.Millisecond) {
		startedAt := s.cluster.Now()
		requireBelow(s, "time", startedAt, deadline)
		s.commitBatch(makeAdd(key, 1))
		maxLatency = max(maxLatency, s.cluster.Now()-startedAt)
	}
	return maxLatency
}

// The rows share the link from the leader with the appends that every commit needs.
func TestSnapshotOverASlowLinkIsSentOnceAndDelaysCommitsLittle(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 64 << 10})
	_, lagging, current := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBulkRows()
	s.cluster.Network.BytesPerSecond = slowLinkBytesPerSecond
	chunks := s.recordMessages(messages{class: snapshotRows, key: bob})
	s.restartHosts(lagging)
	s.awaitEvent("snapshot_sent")
	crashHosts(current)
	s.runFor(time.Second)

	maxLatency := s.measureCommitsUntil(bob, 30*time.Second, func() bool { return !s.inspectReplica(bob, lagging).HasRowGaps })
	requireBelow(s, "max_latency", maxLatency, 60*time.Millisecond)
	sentBytes := 0
	for _, envelope := range chunks.envelopes {
		sentBytes += len(envelope.Body.(*wire.SnapshotChunk).Data)
	}
	requireBelow(s, "sent_bytes", sentBytes, bulkBytes*11/10)
}

func TestDelayedChunkIsNotSentAgain(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	rows := s.recordMessages(messages{class: snapshotRows, key: bob})
	s.restartHosts(lagging)
	rows.awaitMessage()
	delayed := s.holdMessages(messages{class: snapshotChunks, key: bob})
	delayed.awaitMessage()
	chunkCount := rows.countMessages()
	s.runFor(2 * stepTimeout)
	s.requireEventCount("snapshot_installed", 0)
	requireEqual(s, "chunk_count", rows.countMessages(), chunkCount)

	delayed.releaseMessages()
	s.requireFilledReplica(lagging)
}

// startCatchUp restarts a follower that lacks bulkBytes of the leader's memory log.
func (s *script) startCatchUp() (isCaughtUp func() bool) {
	s.Helper()
	leader, _, lagging := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBulkRows()
	lastIndex := s.inspectReplica(bob, leader).LastIndex
	lagging.Restart()
	s.awaitEvent("catch_up_paced")
	return func() bool { return s.inspectReplica(bob, lagging).AppliedIndex >= lastIndex }
}

func TestCatchUpFromTheLogHasOneSmallAppendInFlight(t *testing.T) {
	s := startScript(t)
	_, _, lagging := s.getInitialMembers(bob)
	isCaughtUp := s.startCatchUp()
	inFlight := s.holdMessages(messages{class: appends, key: bob, to: lagging})
	s.runFor(quietPeriod)
	inFlightBytes := 0
	for _, envelope := range inFlight.envelopes {
		for _, entry := range envelope.Body.(*wire.Raft).Entries {
			inFlightBytes += len(entry.Data)
		}
	}
	requireEqual(s, "has_append", inFlightBytes > 0, true)
	requireBelow(s, "in_flight_bytes", inFlightBytes, 256<<10)

	inFlight.dropMessages()
	s.waitUntil("the follower has caught up", isCaughtUp)
	s.requireEventCount("snapshot_sent", 0)
}

func TestProbeOfAReturningFollowerIsSmall(t *testing.T) {
	s := startScript(t)
	_, _, lagging := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBulkRows()
	probes := s.recordMessages(messages{class: appends, key: bob, to: lagging})
	lagging.Restart()
	s.awaitEvent("catch_up_paced")
	requireEqual(s, "has_probe", probes.countMessages() > 0, true)
	for _, envelope := range probes.envelopes {
		requireBelow(s, "entry_count", len(envelope.Body.(*wire.Raft).Entries), 3)
	}
}

// The log grows by more than a window in each round trip.
func TestPacedCatchUpOutrunsTheLoad(t *testing.T) {
	s := startScript(t)
	leader, _, lagging := s.getInitialMembers(bob)
	s.startCatchUp()
	lagging.SyncDelay = 10 * time.Millisecond
	s.waitUntil("the follower has caught up", func() bool {
		s.commitBatch(makePuts(bob, bulkBatchRows, strings.Repeat("v", bulkValueBytes))...)
		return s.inspectReplica(bob, lagging).LastIndex+bulkBatchCount/4 > s.inspectReplica(bob, leader).LastIndex
	})
}

func TestCatchUpIsNotPacedWhileCommitsWaitForIt(t *testing.T) {
	s := startScript(t)
	_, current, lagging := s.getInitialMembers(bob)
	s.startCatchUp()
	lagging.SyncDelay = 60 * time.Millisecond
	crashHosts(current)
	crashedAt := s.cluster.Now()
	s.commitBatch(makeAdd(bob, 1))
	requireBelow(s, "latency", s.cluster.Now()-crashedAt, time.Second)
}
