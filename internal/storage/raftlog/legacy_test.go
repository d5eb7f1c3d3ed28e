package raftlog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createLegacyLog returns a log in format version 1 with one batch in segment 2, and a spare.
func createLegacyLog(t *testing.T, record []byte) vfs.FS {
	const logID = 7
	d := directory{fs: vfs.NewCrashableMem(), path: testDirectory}
	requireNoError(t, d.create())
	batch := appendRecord(nil, record)
	active := make([]byte, testSegmentBytes)
	copy(active, decodeSectors(nil, finishBatch(batch, logID, 0), len(batch)))
	encoded := binary.LittleEndian.AppendUint32([]byte(manifestMagic), 1)
	for _, field := range []uint64{logID, 0, 2, 3} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	for name, data := range map[string][]byte{
		manifestName: appendChecksum(encoded), segmentNumber(2).formatName(): active, segmentNumber(3).formatName(): make([]byte, testSegmentBytes),
	} {
		requireNoError(t, d.createFile(name, func(file vfs.File) error { return writeDurably(file, data, 0) }))
	}
	return d.fs
}

func TestLegacyLogContinuesInNewSegments(t *testing.T) {
	records := [][]byte{bytes.Repeat([]byte("v"), blockBytes-batchHeaderBytes-recordHeaderBytes)}
	fs := createLegacyLog(t, records[0])
	var f *fixture
	for _, batchCount := range []int{0, 1, 9, 0} {
		f = openFixture(t, fs)
		requireRecords(t, f.replayed, records)
		requireDamage(t, f, false)
		records = append(records, f.writeBatches(batchCount)...)
	}
	requireNoError(t, f.Truncate(f.GetEndPosition()))
	if numbers, err := f.segments.directory.listSegments(); err != nil || slices.Min(numbers) <= 3 {
		t.Fatalf("segment_numbers=%v error=%v, expected no legacy segment", numbers, err)
	}
}

func TestInvalidLastBatchOfALegacyLogIsDamage(t *testing.T) {
	for _, offset := range []int{20, lastRecordBytes} {
		fs := createLegacyLog(t, make([]byte, lastRecordBytes))
		modifyFile(t, fs, segmentNumber(2).formatName(), func(data []byte) []byte {
			data[offset] ^= 0xff
			return data
		})
		requireDamage(t, openFixture(t, fs), true)
	}
}
