package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// populatedBatchCount ends the log with two batches in its fourth pre-written segment.
const populatedBatchCount = 14

func createPopulatedLog(t testReporter) (fs *vfs.MemFS, records [][]byte) {
	fs = vfs.NewCrashableMem()
	return fs, openFixture(t, fs).writeBatches(populatedBatchCount)
}

func TestDamageBeforeTheLastBatchIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(block []byte){
		"header bit": func(block []byte) { block[17] ^= 1 },
		"body bit":   func(block []byte) { block[batchHeaderBytes+recordHeaderBytes] ^= 1 },
		"zeros":      func(block []byte) { clear(block) },
	} {
		t.Run(name, func(t *testing.T) {
			for index := range populatedBatchCount {
				fs, records := createPopulatedLog(t)
				segmentName, offset := locateBatch(index)
				modifyFile(t, fs, segmentName, func(data []byte) []byte {
					damage(data[offset:][:blockBytes])
					return data
				})
				if index == populatedBatchCount-1 {
					requireRecords(t, openFixture(t, fs).replayed, records[:index])
					continue
				}
				// A failed Open must not destroy the evidence.
				for range 2 {
					_, err := tryOpenFixture(t, fs)
					requireError(t, err, ErrCorrupt)
				}
			}
		})
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	fs, _ := createPopulatedLog(t)
	names, err := fs.List(testDirectory)
	requireNoError(t, err)
	for _, name := range names {
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		requireNoError(t, damaged.Remove(fs.PathJoin(testDirectory, name)))
		_, err := tryOpenFixture(t, damaged)
		requireError(t, err, ErrCorrupt)
	}
}

func TestShortenedFileIsCorruption(t *testing.T) {
	middleSegmentName, _ := locateBatch(populatedBatchCount / 2)
	for _, name := range []string{middleSegmentName, manifestName} {
		for _, keptPercent := range []int{0, 50} {
			fs, _ := createPopulatedLog(t)
			modifyFile(t, fs, name, func(data []byte) []byte { return data[:len(data)*keptPercent/100] })
			_, err := tryOpenFixture(t, fs)
			requireError(t, err, ErrCorrupt)
		}
	}
}

func TestLossOfEveryRetainedBatchIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	log := openFixture(t, fs)
	log.writeBatches(5)
	requireNoError(t, log.Truncate(log.GetEndPosition()))
	name, _ := locateBatch(4)
	modifyFile(t, fs, name, func(data []byte) []byte { return make([]byte, len(data)) })
	_, err := tryOpenFixture(t, fs)
	requireError(t, err, ErrCorrupt)
}

func TestUnknownFormatVersionIsRejectedAsNotCorrupt(t *testing.T) {
	fs, _ := createPopulatedLog(t)
	modifyFile(t, fs, manifestName, func(data []byte) []byte {
		binary.LittleEndian.PutUint32(data[len(manifestMagic):], formatVersion+1)
		return appendChecksum(data[:len(data)-checksumBytes])
	})
	if _, err := tryOpenFixture(t, fs); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format_version=3") {
		t.Fatalf("err=%v, expected a refusal of format_version=3", err)
	}
}

func TestReplayErrorStopsOpen(t *testing.T) {
	fs, _ := createPopulatedLog(t)
	expected := errors.New("unknown record type")
	_, err := Open(Options{Directory: testDirectory, FS: fs}, func([]byte) error { return expected })
	requireError(t, err, expected)
}

func TestTornBatchIsNotCompletedByALaterWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openFixture(t, fs)
	records := log.writeBatches(1)
	log.writeRecords(bytes.Repeat([]byte("x"), blockBytes))
	name, offset := locateBatch(1)
	var secondBlock []byte
	modifyFile(t, fs, name, func(data []byte) []byte {
		secondBlock = bytes.Clone(data[offset+blockBytes:][:blockBytes])
		clear(data[offset+blockBytes:])
		return data
	})
	requireRecords(t, openFixture(t, fs).replayed, records)

	// Of a new batch with an identical second block, only that block persists.
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	modifyFile(t, fs, name, func(data []byte) []byte {
		copy(data[offset+blockBytes:], secondBlock)
		return data
	})
	requireRecords(t, openFixture(t, fs).replayed, records)
}

// FuzzDamagedLog overwrites part of a segment. Open may drop only the records
// from the damage onward, and only if the damage includes the last batch.
func FuzzDamagedLog(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte{1})
	f.Add(uint8(populatedBatchCount-1), uint16(20), []byte("damage"))
	f.Add(uint8(populatedBatchCount-2), uint16(0), make([]byte, 2*blockBytes))
	original, records := createPopulatedLog(f)
	f.Fuzz(func(t *testing.T, batchIndex uint8, blockOffset uint16, damage []byte) {
		fs, first, skippedBytes := original.CrashClone(vfs.CrashCloneCfg{}), int(batchIndex)%populatedBatchCount, int(blockOffset)%blockBytes
		name, offset := locateBatch(first)
		var last int
		modifyFile(t, fs, name, func(data []byte) []byte {
			last = first + (skippedBytes+copy(data[offset+skippedBytes:], damage)-1)/blockBytes
			return data
		})
		log, err := tryOpenFixture(t, fs)
		switch {
		case err != nil:
			requireError(t, err, ErrCorrupt)
		case last < populatedBatchCount-1:
			requireRecords(t, log.replayed, records)
		default:
			requireRecords(t, log.replayed, records[:max(first, len(log.replayed))])
		}
	})
}

// FuzzChecksummedContents reaches the decoders behind valid checksums. Whatever
// they accept must encode to the same bytes.
func FuzzChecksummedContents(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, []byte("record")), nil)[batchHeaderBytes:])
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0})
	f.Add(make([]byte, 32))
	prefix := manifest{}.encode()[:manifestPrefixBytes]
	f.Fuzz(func(t *testing.T, contents []byte) {
		data := appendChecksum(append(bytes.Clone(prefix), contents...))
		if decoded, err := decodeManifest(data); err != nil {
			requireError(t, err, ErrCorrupt)
		} else if !bytes.Equal(decoded.encode(), data) {
			t.Fatalf("manifest=%+v does not encode to data=%x", decoded, data)
		}

		batch := make([]byte, batchHeaderBytes)
		r := recovery{replay: func(record []byte) error {
			batch = appendRecord(batch, record)
			return nil
		}}
		if err := r.replayBatch(contents); err != nil {
			requireError(t, err, ErrCorrupt)
		} else if !bytes.Equal(batch[batchHeaderBytes:], contents) {
			t.Fatalf("records encode to body=%x, expected %x", batch[batchHeaderBytes:], contents)
		}
	})
}
