package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// alignedTables is a closed store with two tables of the same keys, whose blocks have equal offsets.
type alignedTables struct {
	storeFiles
	olderPath, newerPath string
}

func makeAlignedValue(timestamp hlc.Timestamp, index int) string {
	return testcheck.MakeRandomText(int(timestamp)<<16+index, 1000)
}

func createAlignedTables(t *testing.T, rowCount int) alignedTables {
	fs := vfs.NewMem()
	files := alignedTables{storeFiles: storeFiles{t, fs, Options{Directory: "store", FS: fs, DisablesCompression: true}, rowCount}}
	requireNoError(t, files.useStore(func(s *Session) error {
		for timestamp := hlc.Timestamp(1); timestamp <= 2; timestamp++ {
			for index := range rowCount {
				s.Insert(makeNumberedKey(index), makeVersion(timestamp, makeAlignedValue(timestamp, index)))
			}
			s.Commit()
			requireNoError(t, s.store.Flush())
		}
		s.store.writeMissingParity()
		return nil
	}))
	paths := files.listPaths(tablefs.IsTableName)
	files.olderPath, files.newerPath = paths[len(paths)-2], paths[len(paths)-1]
	requireEqual(t, "table_bytes", len(files.readFile(files.newerPath)), len(files.readFile(files.olderPath)))
	return files
}

// useStore opens the store without background reads, and returns its failure.
func (f storeFiles) useStore(use func(*Session) error) error {
	store := newStore(f.options)
	store.mergeTask.run, store.filterTask.run = func() {}, func() {}
	if err := store.openDatabase(); err != nil {
		return err
	}
	store.SetSpaceUrgent(true)
	session := store.NewSession()
	var useErr error
	err := catchPanic(func() { useErr = use(session) })
	session.Close()
	return errors.Join(err, useErr, store.Close())
}

func (f storeFiles) overwriteFile(path string, offset int, content []byte) {
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	_, err = file.WriteAt(content, int64(offset))
	requireNoError(f.t, errors.Join(err, file.Close()))
}

// removeChecksumLists converts both tables to store format 4, in which the last block ends at the footer.
func (f alignedTables) removeChecksumLists() {
	for _, path := range []string{f.olderPath, f.newerPath} {
		content := f.readFile(path)
		footerOffset := len(content) - 53
		last, handleBytes := block.DecodeHandle(content[footerOffset+1:])
		index, _ := block.DecodeHandle(content[footerOffset+1+handleBytes:])
		stored := content[last.Offset:][:last.Length+block.TrailerLen]
		tail := append(slices.Clone(stored), content[footerOffset])
		for _, value := range []uint64{uint64(footerOffset - len(stored)), last.Length, index.Offset, index.Length} {
			tail = binary.AppendUvarint(tail, value)
		}
		f.overwriteFile(path, footerOffset-len(stored), tail)
		requireNoError(f.t, parity.WriteFile(f.fs, path))
	}
}

func (f alignedTables) scanRows(s *Session) (err error) {
	index := 0
	s.Scan(kv.Span{}, hlc.MaxTimestamp, false, func(key []byte, version kv.Version) bool {
		if string(version.Value) != makeAlignedValue(2, index) {
			err = fmt.Errorf("key=%s has a wrong value with timestamp=%d", key, uint64(version.Timestamp))
		}
		index++
		return err == nil
	})
	if err == nil && index != f.rowCount {
		return fmt.Errorf("row_count=%d, expected %d", index, f.rowCount)
	}
	return err
}

// listReaders returns functions that read all rows, and return an error without ErrCorrupt for a wrong result.
func (f alignedTables) listReaders() map[string]func(*Session) error {
	return map[string]func(*Session) error{
		"scan": f.scanRows,
		"get": func(s *Session) error {
			for index := range f.rowCount {
				if version := s.Get(makeNumberedKey(index), hlc.MaxTimestamp); string(version.Value) != makeAlignedValue(2, index) {
					return fmt.Errorf("key_index=%d has a wrong value with timestamp=%d", index, uint64(version.Timestamp))
				}
			}
			return nil
		},
		"merge": func(s *Session) error {
			if _, err := s.store.newMergeStep(upperTier, lowerTier).mergeBounds(rowcodec.AllVersions); err != nil {
				return err
			}
			return f.scanRows(s)
		},
		"snapshot": func(s *Session) error {
			exporter := s.store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeWholeRequest(0))
			defer exporter.Close()
			chunk, _, err := exporter.ReadChunk(nil, 1<<20)
			if err != nil {
				return err
			}
			rows, err := decodeExportedRows(chunk)
			if err == nil && len(rows) != 2*f.rowCount {
				return fmt.Errorf("version_count=%d, expected %d", len(rows), 2*f.rowCount)
			}
			return err
		},
	}
}

func TestMisdirectedWriteIsRepairedOrFailsEveryReader(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount, byteCount              int
		isFormat4, hasParity, isRepaired bool
	}{
		"blocks":                  {rowCount: 100, byteCount: 32 << 10, hasParity: true, isRepaired: true},
		"blocks without parity":   {rowCount: 100, byteCount: 32 << 10},
		"blocks of format 4":      {rowCount: 100, byteCount: 32 << 10, isFormat4: true, hasParity: true, isRepaired: true},
		"small table":             {rowCount: 10, byteCount: 1 << 20, hasParity: true, isRepaired: true},
		"table without parity":    {rowCount: 10, byteCount: 1 << 20},
		"large table":             {rowCount: 100, byteCount: 1 << 20, hasParity: true},
		"large table of format 4": {rowCount: 100, byteCount: 1 << 20, isFormat4: true, hasParity: true},
	} {
		original := createAlignedTables(t, test.rowCount)
		if test.isFormat4 {
			original.removeChecksumLists()
		}
		if !test.hasParity {
			requireNoError(t, original.fs.Remove(original.newerPath+parity.FileSuffix))
		}
		older := original.readFile(original.olderPath)
		original.overwriteFile(original.newerPath, 0, older[:min(test.byteCount, len(older))])
		for readerName, read := range original.listReaders() {
			err := original.cloneFiles().useStore(read)
			if test.isRepaired && err != nil || !test.isRepaired && !errors.Is(err, ErrCorrupt) {
				t.Errorf("case=%q reader=%s has error=%v, expected is_repaired=%t", name, readerName, err, test.isRepaired)
			}
		}
	}
}

func TestParityOfAnotherTableChangesNoTable(t *testing.T) {
	for _, rowCount := range []int{10, 100} {
		files := createAlignedTables(t, rowCount)
		files.overwriteFile(files.newerPath+parity.FileSuffix, 0, files.readFile(files.olderPath+parity.FileSuffix))
		if isRepaired, err := RepairTables(files.options, nil); isRepaired || err != nil {
			t.Errorf("row_count=%d has is_repaired=%t error=%v, expected an intact table", rowCount, isRepaired, err)
		}
		requireNoError(t, files.useStore(files.scanRows))
	}
}

func TestReadOfATableThatIsTruncatedWhileOpenIsCorruption(t *testing.T) {
	original := createAlignedTables(t, 100)
	original.options.CacheBytes = 1
	for name, read := range original.listReaders() {
		files := original
		files.options.FS, files.options.Directory = vfs.Default, t.TempDir()
		_, err := vfs.Clone(original.fs, vfs.Default, original.options.Directory, files.options.Directory)
		requireNoError(t, err)
		path := vfs.Default.PathJoin(files.options.Directory, original.fs.PathBase(original.newerPath))
		err = files.useStore(func(s *Session) error {
			requireNoError(t, errors.Join(files.scanRows(s), syscall.Truncate(path, 20_000)))
			return read(s)
		})
		if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path) {
			t.Errorf("reader=%s has error=%v, expected ErrCorrupt with path=%s", name, err, path)
		}
	}
}
