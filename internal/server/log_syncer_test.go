package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// recordingLog is a syncedLog that keeps its durable position.
type recordingLog struct {
	*raftlog.Log
	durablePosition atomic.Uint64
}

func (l *recordingLog) StartLogSync() (*raftlog.Write, error) { return l.StartSync() }

func (l *recordingLog) FinishLogSync(writeErr error) error {
	position, err := l.FinishSync(writeErr)
	l.durablePosition.Store(uint64(position))
	return err
}

func TestSupervisedSyncEndsWhileNoShardPolls(t *testing.T) {
	opened, err := raftlog.Open(raftlog.Options{
		Directory: t.TempDir(), PreferDirectIO: true, SegmentBytes: 64 << 10, RunInBackground: func(task func()) { task() },
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	log := &recordingLog{Log: opened}
	writer, _ := log.NewAsyncWriter() // Without a writer, the test covers the blocking writes.
	syncer := newLogSyncer(log, writer, func(err error) { t.Error(err) })
	defer syncer.close()
	var worker sync.WaitGroup
	defer worker.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	worker.Go(func() { syncer.runWorker(ctx) })

	for range 20 {
		log.Append([]byte("shard"))
		syncer.requestSync()
		expected := uint64(log.Append([]byte("control")))
		syncer.requestSupervisedSync()
		for ; log.durablePosition.Load() < expected; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("durable_position=%d, expected %d", log.durablePosition.Load(), expected)
			}
		}
	}
}
