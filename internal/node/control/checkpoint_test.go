package control

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
		{logBytes * 2 / 3, true, true}, {logBytes * 2 / 3, false, false}, {logBytes / 3, true, false},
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
		log.Append(make([]byte, test.appendedBytes))
		if c.StartIfDue(); hasStarted != test.expectsStart || store.GetStatistics().FlushedBytes > 0 {
			t.Errorf("has_started=%t and flushed_bytes=%d in case %+v", hasStarted, store.GetStatistics().FlushedBytes, test)
		}
		session.Close()
		testcheck.RequireNoError(t, errors.Join(log.Close(), store.Close()))
	}
}
