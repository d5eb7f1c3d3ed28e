package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

var testIdentity = Identity{FormatVersion: formatVersion, BackupID: 0xb, ClusterID: 0xc, SnapshotTimestamp: 5}

func makeBlock(start, end string, isLast bool, keys ...string) *block {
	b := &block{Identity: testIdentity, span: kv.Span{Start: []byte(start), End: []byte(end)}, isLast: isLast}
	for _, key := range keys {
		b.rows = append(b.rows, bulk.Row{Key: []byte(key), Value: []byte("v"), CommitTimestamp: 3})
	}
	return b
}

func encodeFrames(encodedBlocks ...[]byte) []byte {
	content := makeFileHeader()
	setFileNumber(content, 1)
	for _, encoded := range encodedBlocks {
		content = appendFrame(content, encoded)
	}
	return content
}

func encodeBlocks(blocks ...*block) []byte {
	var encoded [][]byte
	for _, b := range blocks {
		encoded = append(encoded, codec.Append(nil, b))
	}
	return encodeFrames(encoded...)
}

func renumberFile(content []byte, number int) []byte {
	content = slices.Clone(content)
	setFileNumber(content, number)
	return content
}

// makeManifest returns the text of a complete backup with one part.
func makeManifest(t testing.TB, identity Identity, lastFileNumber int, totals bulk.Totals) []byte {
	manifest := storedManifest{Parts: []storedPart{{IsComplete: true, FileNumbers: [][2]int{{1, lastFileNumber}}, Totals: totals}}}
	manifest.Identity = identity
	manifest.Configuration = &Configuration{Settings: &parakvv1.ClusterSettings{RepairDelayMicroseconds: new(uint64(1000))}}
	manifest.Manifest = manifest.summarizeParts()
	text, err := encodeManifest(manifest)
	testcheck.RequireNoError(t, err)
	return text
}

// backupFiles is the content of a directory by file name.
type backupFiles map[string][]byte

var firstFile, secondFile = getDataFileName(1), getDataFileName(2)

func makeValidFiles(t testing.TB) backupFiles {
	return backupFiles{
		manifestName: makeManifest(t, testIdentity, 2, bulk.Totals{RowCount: 4, ByteCount: 8}),
		firstFile:    encodeBlocks(makeBlock("m", "", true, "x")),
		secondFile:   renumberFile(encodeBlocks(makeBlock("", "c", false, "a", "b"), makeBlock("c", "m", true, "c")), 2),
	}
}

func (files backupFiles) verifyFiles(t *testing.T) error {
	directory := t.TempDir()
	for name, content := range files {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	_, err := Verify(t.Context(), objectstore.Directory(directory), 1, nil)
	return err
}

func TestVerifyRejectsEveryTruncationAndChangedByte(t *testing.T) {
	testcheck.RequireNoError(t, makeValidFiles(t).verifyFiles(t))
	for name, content := range makeValidFiles(t) {
		for offset := range content {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1
			for change, changed := range map[string][]byte{"truncated": content[:offset], "flipped": flipped} {
				files := makeValidFiles(t)
				if files[name] = changed; files.verifyFiles(t) == nil {
					t.Errorf("file=%s was accepted although it is %s at offset=%d", name, change, offset)
				}
			}
		}
	}
}

func TestVerifyNamesTheFaultInBoundedMemory(t *testing.T) {
	valid, foreign := makeValidFiles(t), makeBlock("m", "", true, "x")
	foreign.BackupID++
	encodeRowAt := func(timestamp client.Timestamp) []byte {
		b := makeBlock("m", "", true, "x")
		b.rows[0].CommitTimestamp = timestamp
		return encodeBlocks(b)
	}
	editManifest := func(old, replacement string) []byte {
		body := valid[manifestName][:len(valid[manifestName])-len(objectstore.AppendChecksum(nil))]
		return objectstore.AppendChecksum(bytes.ReplaceAll(body, []byte(old), []byte(replacement)))
	}
	for _, test := range []struct {
		name     string
		content  []byte
		expected string
	}{
		{manifestName, nil, "holds no parakv backup"},
		{manifestName, []byte("BACKUP"), "the manifest is damaged"},
		{manifestName, bytes.Repeat([]byte(" "), maxManifestBytes+1), "exceeds max_bytes"},
		{manifestName, []byte(`{"format_version":4,"new":1}`), "format_version=4, expected 1 to 3"},
		{manifestName, bytes.Replace(valid[manifestName], []byte("1000"), []byte("2000"), 1), "does not end with the checksum"},
		{manifestName, editManifest(`"format_version": 3`, `"format_version": 2`), "the manifest is damaged"},
		{manifestName, editManifest(`"file_count": 2`, `"file_count": 1`), "its parts add up to complete=true file_count=2"},
		{manifestName, editManifest(`"row_count": 4`, `"row_count": 5`), "row_count=4 byte_count=8, but the manifest has 5 and 8"},
		{manifestName, makeManifest(t, testIdentity, 1, bulk.Totals{}), `no data file covers the keys from start="" to end="m"`},
		{manifestName, makeManifest(t, testIdentity, 2_000_000_000, bulk.Totals{}), "rows-000003.data: no such file"},
		{manifestName, makeManifest(t, testIdentity, 9e18, bulk.Totals{}), "invalid file_numbers"},
		{manifestName, []byte(`{"format_version":2,"backup_id":"b","snapshot_timestamp":"5"}`), "the backup is incomplete; run"},
		{manifestName, []byte(`{"format_version":2,"backup_id":"b","snapshot_timestamp":"5","complete":true,"file_count":2}`), "format_version=3, expected 2"},
		{firstFile, nil, "the backup lacks a data file"},
		{firstFile, valid[secondFile], "it has file_number=2, expected 1"},
		{firstFile, renumberFile(valid[secondFile], 1), "both cover key="},
		{firstFile, []byte(strings.Repeat("text", 10)), "it is not a data file of a parakv backup"},
		{firstFile, append([]byte(dataFileMagic), 4), "format_version=4, expected 3"},
		{firstFile, encodeRowAt(0), "commit_timestamp=0, expected 1 to snapshot_timestamp=5"},
		{firstFile, encodeRowAt(6), "commit_timestamp=6, expected 1 to snapshot_timestamp=5"},
		{firstFile, encodeBlocks(foreign), "belongs to backup_id=000000000000000c"},
		{firstFile, append(slices.Clone(valid[firstFile]), 0), "more bytes follow its last block"},
		{firstFile, binary.LittleEndian.AppendUint64(encodeFrames(), 1<<32-1), "block_bytes=4294967295 exceeds"},
		{firstFile, encodeFrames(make([]byte, 64*maxBlockBytes)), "decompress a block to at most max_block_bytes"},
		{firstFile, encodeBlocks(makeBlock("m", "", true, make([]string, 23*maxBlockRowCount)...)), "exceeds max_block_row_count"},
		{firstFile, encodeBlocks(makeBlock("m", "", true, "y", "x")), "out of order or outside the span"},
		{firstFile, encodeBlocks(makeBlock("m", "", true, "a")), "out of order or outside the span"},
		{firstFile, encodeBlocks(makeBlock("m", "", true, strings.Repeat("x", 5000))), "key_bytes=5000 exceeds"},
		{firstFile, encodeBlocks(makeBlock("m", "", false, "x"), makeBlock("", "", true)), "a block starts at"},
		{secondFile, renumberFile(encodeBlocks(makeBlock("", "c", false, "a", "b")), 2), "it is truncated"},
		{secondFile, renumberFile(encodeBlocks(makeBlock("", "b", false, "a"), makeBlock("c", "m", true, "c")), 2), `a block starts at key="c", expected "b"`},
	} {
		files := makeValidFiles(t)
		if files[test.name] = test.content; test.content == nil {
			delete(files, test.name)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testcheck.CheckErrorText(t, files.verifyFiles(t), test.expected)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 8*maxBlockBytes {
			t.Errorf("%q allocated %d bytes", test.expected, allocated)
		}
	}
}

func TestWriterEndsBlocksWithinTheLimitsOfTheReader(t *testing.T) {
	var expected, actual []string
	var writer dataFileWriter
	writer.startFile(testIdentity, nil)
	for index := range 2*maxBlockRowCount + 10 {
		row := bulk.Row{Key: fmt.Appendf(nil, "%06d", index), CommitTimestamp: 3}
		if index >= 2*maxBlockRowCount-5 {
			row.Value = make([]byte, 1<<20)
		}
		expected = append(expected, fmt.Sprintf("%s %d", row.Key, len(row.Value)))
		writer.appendRow(row)
	}
	content := renumberFile(writer.finishFile(nil), 1)
	_, err := decodeDataFile(bytes.NewReader(content), 1, testIdentity, func(b *block) error {
		for _, row := range b.rows {
			actual = append(actual, fmt.Sprintf("%s %d", row.Key, len(row.Value)))
		}
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("read %d rows with error %v, expected %d", len(actual), err, len(expected))
	}
}

// checkDecodedFile requires that the rows of an accepted file ascend within its span.
func checkDecodedFile(t *testing.T, content []byte) {
	var keys [][]byte
	file, err := decodeDataFile(bytes.NewReader(content), 1, testIdentity, func(b *block) error {
		for _, row := range b.rows {
			keys = append(keys, bytes.Clone(row.Key))
		}
		return nil
	})
	if err != nil {
		if !errors.Is(err, errDamaged) && !strings.Contains(err.Error(), "belongs to") {
			t.Errorf("error=%v names neither damage nor another backup", err)
		}
		return
	}
	for index, key := range keys {
		if !file.span.Contains(key) || (index > 0 && bytes.Compare(keys[index-1], key) >= 0) {
			t.Fatalf("keys=%q were accepted for span=%q", keys, file.span)
		}
	}
}

func FuzzDataFile(f *testing.F) {
	f.Add(renumberFile(makeValidFiles(f)[secondFile], 1))
	f.Fuzz(checkDecodedFile)
}

// FuzzBlocks and FuzzCompressedBlock reach the decoders behind the checksum.
func FuzzBlocks(f *testing.F) {
	f.Add(codec.Append(nil, makeBlock("", "c", false, "a", "b")), codec.Append(nil, makeBlock("c", "m", true, "c")))
	f.Fuzz(func(t *testing.T, first, second []byte) { checkDecodedFile(t, encodeFrames(first, second)) })
}

func FuzzCompressedBlock(f *testing.F) {
	f.Add(AppendCompressed(nil, codec.Append(nil, makeBlock("", "", true, strings.Repeat("ab", 200), strings.Repeat("bc", 200)))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := append(make([]byte, frameHeaderBytes), payload...)
		writeFrameHeader(frame)
		checkDecodedFile(t, append(encodeFrames(), frame...))
	})
}

// FuzzManifest also adds a valid checksum, to reach the decoder behind it.
func FuzzManifest(f *testing.F) {
	valid := makeValidFiles(f)[manifestName]
	f.Add(valid[:len(valid)-len(objectstore.AppendChecksum(nil))])
	f.Add([]byte(`{"format_version":2,"backup_id":"b","snapshot_timestamp":"5","complete":true,"file_count":2}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, text := range [][]byte{body, objectstore.AppendChecksum(slices.Clip(body))} {
			manifest, err := decodeManifest(text)
			if err != nil {
				continue
			}
			if manifest.FormatVersion < 1 || manifest.FormatVersion > formatVersion || len(manifest.Parts) == 0 {
				t.Fatalf("manifest=%+v was accepted", manifest)
			}
			if !manifest.hasParts() {
				continue
			}
			encoded, err := encodeManifest(manifest)
			testcheck.RequireNoError(t, err)
			if again, err := decodeManifest(encoded); err != nil || again.Manifest != manifest.Manifest {
				t.Errorf("manifest=%+v decodes again as %+v, error %v", manifest, again, err)
			}
		}
	})
}
