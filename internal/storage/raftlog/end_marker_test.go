package raftlog

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readFile(t testReporter, fs vfs.FS, name string) []byte {
	t.Helper()
	data, _, err := directory{fs: fs, path: testDirectory}.readDurably(name, math.MaxInt64)
	requireNoError(t, err)
	return data
}

// writeLogWithOutdatedSegment leaves the segment of the batch with outdatedIndex as it was before that batch.
func writeLogWithOutdatedSegment(t *testing.T, fs vfs.FS, outdatedIndex, batchCount int) (name string) {
	log := openFixture(t, fs)
	requireError(t, log.StartRun(), ErrNoSharedMemory)
	log.writeBatches(outdatedIndex)
	name, _ = locateBatch(outdatedIndex)
	outdated := readFile(t, fs, name)
	log.writeBatches(batchCount - outdatedIndex)
	requireNoError(t, log.Close()) // As in a kill, no task runs after the last sync.
	modifyFile(t, fs, name, func([]byte) []byte { return outdated })
	return name
}

func TestCopyWithAnOutdatedSegmentIsRejectedAtEveryOpen(t *testing.T) {
	for _, batchCount := range []int{3, 7} {
		fs := vfs.NewMem()
		name := writeLogWithOutdatedSegment(t, fs, 2, batchCount)
		for range 2 {
			_, err := tryOpenFixtureWithFileID(t, fs, 2)
			requireError(t, err, ErrIncompleteCopy)
			if !strings.Contains(err.Error(), name) {
				t.Fatalf("batch_count=%d: err=%v, expected it to name %s", batchCount, err, name)
			}
		}
	}
}

func TestOriginalWithAnOutdatedSegmentIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	writeLogWithOutdatedSegment(t, fs, 2, 3)
	if !openFixture(t, fs).IsDamaged() {
		t.Fatal("is_damaged=false, expected true")
	}
}

func TestEndMarkerIsBoundedAndHasTheLastSync(t *testing.T) {
	fs := vfs.NewMem()
	log := openFixture(t, fs)
	requireError(t, log.StartRun(), ErrNoSharedMemory)
	for range maxEndMarkerEntryCount {
		log.endMarker.recordSync()
	}
	end := log.writeRecords([]byte("last"))
	data := readFile(t, fs, endMarkerName)
	if last, _ := decodeEndMarker(data); last.end != end || len(data) != 2*endMarkerEntryBytes {
		t.Fatalf("position=%d size_bytes=%d, expected %d and %d", last.end, len(data), end, 2*endMarkerEntryBytes)
	}
}

func TestCopyWithAnOutdatedSpareIsRejectedAfterAKill(t *testing.T) {
	fs := vfs.NewMem()
	log := openFixture(t, fs)
	requireError(t, log.StartRun(), ErrNoSharedMemory)
	log.writeBatches(1)
	log.runTasks()
	spare := log.segments.list[log.segments.activeIndex+1]
	name := spare.number.formatName()
	outdated := readFile(t, fs, name)
	for spare.end == 0 {
		log.writeBatches(1)
	}
	requireNoError(t, log.Close())
	modifyFile(t, fs, name, func([]byte) []byte { return outdated })
	_, err := tryOpenFixtureWithFileID(t, fs, 2)
	requireError(t, err, ErrIncompleteCopy)
	if !strings.Contains(err.Error(), name) {
		t.Fatalf("err=%v, expected it to name %s", err, name)
	}
}

func FuzzDecodeEndMarker(f *testing.F) {
	f.Add([]byte("torn"), uint64(4096))
	f.Fuzz(func(t *testing.T, tail []byte, end uint64) {
		expected := endMarkerEntry{markerFileID: 1, number: 2, end: Position(end)}
		decodeEndMarker(tail)
		data := append(expected.encode(nil), tail[:min(len(tail), endMarkerEntryBytes-1)]...)
		if last, found := decodeEndMarker(data); !found || last != expected {
			t.Fatalf("entry=%+v found=%t, expected %+v", last, found, expected)
		}
	})
}
