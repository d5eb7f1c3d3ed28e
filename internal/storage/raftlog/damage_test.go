package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

const lastRecordBytes = 5000

// reopenWithModifiedBatch passes the segment that starts with the log's last batch to
// modify, together with its contents before that batch.
func reopenWithModifiedBatch(t testReporter, isRecycled bool, modify func(segment, previous []byte) []byte) (vfs.FS, *fixture) {
	const batchesPerSegment = testSegmentBytes / blockBytes
	fs := vfs.NewCrashableMem()
	f := openFixture(t, fs)
	name, _ := locateBatch(2 * batchesPerSegment)
	f.writeRecords(bytes.Repeat([]byte("p"), testSegmentBytes-blockBytes))
	records := f.writeBatches(1)
	if isRecycled {
		name, _ = locateBatch(0)
		requireNoError(t, f.Truncate(f.GetEndPosition()))
	}
	records = append(records, f.writeBatches(batchesPerSegment-1)...)
	previous, _, err := f.segments.directory.readDurably(name, testSegmentBytes)
	requireNoError(t, err)
	f.writeRecords(bytes.Repeat([]byte("v"), lastRecordBytes))
	modifyFile(t, fs, name, func(segment []byte) []byte { return modify(segment, previous) })
	f = openFixture(t, fs)
	requireRecords(t, f.replayed[len(f.replayed)-len(records):], records)
	return fs, f
}

func requireDamage(t testReporter, f *fixture, expected bool) {
	t.Helper()
	if f.IsDamaged() != expected {
		t.Fatalf("is_damaged=%t, expected %t", !expected, expected)
	}
}

func TestDamagedLastBatchIsReportedUntilCleared(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.IntRange(0, batchHeaderBytes+recordHeaderBytes+lastRecordBytes-1).Draw(t, "offset")
		offset += offset / sectorPayloadBytes * checksumBytes
		kind := rapid.SampledFrom([]string{"bit", "byte", "zeroed sector", "zeroed segment", "truncation"}).Draw(t, "kind")
		fs, f := reopenWithModifiedBatch(t, rapid.Bool().Draw(t, "is_recycled"), func(segment, _ []byte) []byte {
			switch kind {
			case "bit":
				segment[offset] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			case "byte":
				segment[offset] ^= 0xff
			case "zeroed sector":
				clear(segment[offset/sectorBytes*sectorBytes:][:sectorBytes])
			case "zeroed segment":
				clear(segment)
			default:
				return segment[:offset]
			}
			return segment
		})
		requireDamage(t, f, true)
		f = openFixture(t, fs)
		requireDamage(t, f, true)
		requireNoError(t, f.ClearDamage())
		f.writeBatches(3)
		requireDamage(t, openFixture(t, fs), false)
	})
}

func TestTornLastBatchIsNotReportedAsDamage(t *testing.T) {
	for _, isRecycled := range []bool{false, true} {
		for offset := 0; offset < lastRecordBytes; offset += sectorBytes {
			_, f := reopenWithModifiedBatch(t, isRecycled, func(segment, previous []byte) []byte {
				copy(segment[offset:], previous[offset:][:sectorBytes])
				return segment
			})
			requireDamage(t, f, false)
		}
	}
}

func TestCopiedLogDiffersFromRenamedLog(t *testing.T) {
	parent := t.TempDir()
	openLog := func(name string) *Log {
		log, err := Open(Options{Directory: filepath.Join(parent, name), SegmentBytes: testSegmentBytes}, func([]byte) error { return nil })
		requireNoError(t, err)
		requireNoError(t, log.Close())
		return log
	}
	original := openLog("original").GetSegmentFile()
	requireNoError(t, os.CopyFS(filepath.Join(parent, "copied"), os.DirFS(filepath.Join(parent, "original"))))
	requireNoError(t, os.Rename(filepath.Join(parent, "original"), filepath.Join(parent, "renamed")))
	for name, expected := range map[string]bool{"copied": true, "renamed": false} {
		if openLog(name).IsCopyOf(original) != expected {
			t.Errorf("directory=%s has is_copy=%t, expected %t", name, !expected, expected)
		}
	}
}

func TestRecycledSegmentIsNotACopy(t *testing.T) {
	options := Options{
		Directory: testDirectory, FS: vfs.NewMem(), SegmentBytes: testSegmentBytes,
		RunInBackground: func(task func()) { task() }, ReadFileID: func(path string) uint64 { return uint64(computeChecksum([]byte(path))) },
	}
	log, err := Open(options, func([]byte) error { return nil })
	requireNoError(t, err)
	for range 5 * testSegmentBytes / blockBytes {
		log.Append([]byte("record"))
		end, err := log.Sync()
		requireNoError(t, err)
		requireNoError(t, log.Truncate(end))
		active := log.GetSegmentFile()
		if expected := log.segments.directory.readSegmentFileID(segmentNumber(active.Number)); active.FileID != expected {
			t.Fatalf("segment_file=%+v, expected file_id=%d", active, expected)
		}
	}
}
