package raftlog

import (
	"runtime"
	"testing"
)

func TestReplayAllocatesFarLessThanTheLog(t *testing.T) {
	const recordBytes, recordCount, segmentBytes = 32 << 10, 256, 256 << 10
	options := Options{Directory: t.TempDir(), PreferDirectIO: true, SegmentBytes: segmentBytes, RunInBackground: func(task func()) { task() }}
	log, err := Open(options, nil)
	requireNoError(t, err)
	for range recordCount {
		log.Append(make([]byte, recordBytes))
		_, err := log.Sync()
		requireNoError(t, err)
	}
	requireNoError(t, log.Close())

	var before, after runtime.MemStats
	replayedCount := 0
	runtime.ReadMemStats(&before)
	log, err = Open(options, func([]byte) error {
		replayedCount++
		return nil
	})
	runtime.ReadMemStats(&after)
	requireNoError(t, err)
	defer log.Close()
	if allocatedBytes, maxBytes := after.TotalAlloc-before.TotalAlloc, uint64(recordBytes*recordCount/4); replayedCount != recordCount || allocatedBytes > maxBytes {
		t.Errorf("replayed_count=%d allocated_bytes=%d, expected %d and at most %d", replayedCount, allocatedBytes, recordCount, maxBytes)
	}
}
