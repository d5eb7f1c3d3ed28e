package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNearlyFullDiskGetsTheSpareSegmentsAndNoNewOne(t *testing.T) {
	fs := vfs.NewMem()
	f := openFixture(t, fs)
	countSegmentBytes := func() (byteCount int64) {
		numbers, err := f.segments.directory.listSegments()
		requireNoError(t, err)
		for _, number := range numbers {
			info, err := fs.Stat(f.segments.directory.getPath(number.formatName()))
			requireNoError(t, err)
			byteCount += info.Size()
		}
		return byteCount
	}
	const batchesPerSegment = testSegmentBytes / blockBytes
	records := f.writeBatches(10 * batchesPerSegment)[9*batchesPerSegment:]
	requireNoError(t, f.Truncate(f.GetEndPosition()))

	f.segments.readFreeBytes = func() uint64 { return 2 * blockBytes }
	requireNoError(t, f.Truncate(0))
	if byteCount := countSegmentBytes(); byteCount != 2*testSegmentBytes {
		t.Fatalf("segment_bytes=%d, expected the active segment and one spare", byteCount)
	}
	records = append(records, f.writeBatches(batchesPerSegment)...)
	if byteCount := countSegmentBytes(); byteCount != 2*testSegmentBytes {
		t.Fatalf("segment_bytes=%d, expected no new spare", byteCount)
	}
	records = append(records, f.writeBatches(2*batchesPerSegment)...)
	requireNoError(t, f.Close())
	reopened := openFixture(t, fs)
	requireRecords(t, reopened.replayed, records)
	if reopened.IsDamaged() {
		t.Fatal("is_damaged=true after a clean close")
	}
}

func TestReleaseSparesKeepsOneAtAnyFreeSpace(t *testing.T) {
	fs := vfs.NewMem()
	f := openFixture(t, fs)
	const batchesPerSegment = testSegmentBytes / blockBytes
	records := f.writeBatches(10 * batchesPerSegment)[9*batchesPerSegment:]
	requireNoError(t, f.Truncate(f.GetEndPosition()))
	requireNoError(t, f.ReleaseSpares())
	numbers, err := f.segments.directory.listSegments()
	if requireNoError(t, err); len(numbers) != 2 {
		t.Fatalf("segment_numbers=%v, expected the active segment and one spare", numbers)
	}
	records = append(records, f.writeBatches(2*batchesPerSegment)...)
	requireNoError(t, f.Close())
	requireRecords(t, openFixture(t, fs).replayed, records)
}
