package control

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
)

func TestReplayPostponesACheckpointUpToALimit(t *testing.T) {
	const logBytes = 64 << 10
	for _, test := range []struct {
		appendedBytes             int
		isReplaying, expectsStart bool
	}{
		{logBytes * 7 / 5, false, true}, {logBytes * 7 / 5, true, false}, {logBytes * 3, true, true},
	} {
		log, err := raftlog.Open(raftlog.Options{Directory: "log", FS: vfs.NewMem()}, func([]byte) error { return nil })
		testcheck.RequireNoError(t, err)
		hasStarted := false
		loop := &Loop{Context: eventlooptest.New(t).Context, PostToHosts: func(func(*replica.Host)) { hasStarted = true }}
		c := NewCheckpointer(loop, CheckpointConfig{Log: log, LogBytes: logBytes, StartPosition: log.GetEndPosition(), IsReplaying: func() bool { return test.isReplaying }})
		log.Append(make([]byte, test.appendedBytes))
		if c.StartIfDue(); hasStarted != test.expectsStart {
			t.Errorf("has_started=%t in case %+v", hasStarted, test)
		}
		testcheck.RequireNoError(t, log.Close())
	}
}

func TestCheckpointReplacesAnImminentFlush(t *testing.T) {
	const logBytes, memtableBytes = 64 << 10, 1 << 20
	for _, test := range []struct {
		appendedBytes            int
		isImminent, expectsStart bool
	}{
		{logBytes * 2 / 3, true, true}, {logBytes * 2 / 3, false, false}, {logBytes / 6, true, true}, {logBytes / 12, true, false},
	} {
		store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: memtableBytes})
		testcheck.RequireNoError(t, err)
		session := store.NewSession()
		for test.isImminent && !store.IsFlushImminent() {
			session.PutMetadata([]byte("name"), make([]byte, 1000))
			session.Commit()
		}
		log, err := raftlog.Open(raftlog.Options{Directory: "log", FS: vfs.NewMem()}, func([]byte) error { return nil })
		testcheck.RequireNoError(t, err)
		hasStarted := false
		loop := &Loop{Context: eventlooptest.New(t).Context, Store: store, PostToHosts: func(func(*replica.Host)) { hasStarted = true }}
		c := NewCheckpointer(loop, CheckpointConfig{Log: log, LogBytes: logBytes, StartPosition: log.GetEndPosition(), IsReplaying: func() bool { return false }})
		c.firstFillRatio = 0
		log.Append(make([]byte, test.appendedBytes))
		if c.StartIfDue(); hasStarted != test.expectsStart || store.GetStatistics().FlushedBytes > 0 {
			t.Errorf("has_started=%t and flushed_bytes=%d in case %+v", hasStarted, store.GetStatistics().FlushedBytes, test)
		}
		session.Close()
		testcheck.RequireNoError(t, errors.Join(log.Close(), store.Close()))
	}
}

const stepsPerCycle = 100

// countStepsToFirstCheckpoint fills the log, or else the write buffer, of a node whose log has initialBytes at its start.
func countStepsToFirstCheckpoint(t *testing.T, id kv.NodeID, fillsLog bool, initialBytes int) (stepCount int) {
	const cycleBytes = 1 << 20
	store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: cycleBytes})
	testcheck.RequireNoError(t, err)
	log, err := raftlog.Open(raftlog.Options{Directory: "log", FS: vfs.NewMem(), SegmentBytes: 1}, func([]byte) error { return nil })
	testcheck.RequireNoError(t, err)
	session, hasStarted := store.NewSession(), false
	loop := &Loop{Context: eventlooptest.New(t).Context, Store: store, PostToHosts: func(func(*replica.Host)) { hasStarted = true }}
	loop.NodeID = id
	log.Append(make([]byte, initialBytes))
	c := NewCheckpointer(loop, CheckpointConfig{Log: log, LogBytes: cycleBytes, IsReplaying: func() bool { return false }})
	c.dueBytes = cycleBytes
	for ; !hasStarted && stepCount < stepsPerCycle; stepCount++ {
		if fillsLog {
			log.Append(make([]byte, cycleBytes/stepsPerCycle))
		}
		for !fillsLog && store.GetBufferFillRatio() < float64(stepCount)/stepsPerCycle {
			session.PutMetadata([]byte("name"), make([]byte, 100))
			session.Commit()
		}
		c.StartIfDue()
	}
	session.Close()
	testcheck.RequireNoError(t, errors.Join(log.Close(), store.Close()))
	return stepCount
}

func TestNodesThatStartTogetherSpreadTheirFirstCheckpoints(t *testing.T) {
	const nodeCount = 20
	const maxGapSteps = 2 * stepsPerCycle / nodeCount
	for _, fillsLog := range []bool{true, false} {
		stepCounts := []int{0, stepsPerCycle}
		for id := range kv.NodeID(nodeCount) {
			stepCounts = append(stepCounts, countStepsToFirstCheckpoint(t, id+1, fillsLog, 0))
		}
		slices.Sort(stepCounts)
		for index := range stepCounts[1:] {
			if stepCounts[index+1]-stepCounts[index] > maxGapSteps {
				t.Errorf("step_counts=%v with fills_log=%t, expected no gap above %d", stepCounts, fillsLog, maxGapSteps)
			}
		}
	}
}

func TestRestartWithALongLogAddsNoEarlyCheckpoint(t *testing.T) {
	const earlyNodeID, initialBytes = 5, 1 << 18
	if stepCount := countStepsToFirstCheckpoint(t, earlyNodeID, true, initialBytes); stepCount < stepsPerCycle*7/10 {
		t.Errorf("step_count=%d after initial_bytes=%d, expected the remaining three quarters of a cycle", stepCount, initialBytes)
	}
}
