package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// storeFiles is a closed store with parity files, one metadata key and rowCount rows.
type storeFiles struct {
	t        *testing.T
	fs       *vfs.MemFS
	options  Options
	rowCount int
}

func makeNumberedKey(index int) []byte { return fmt.Appendf(nil, "key%06d", index) }

func createStoreFiles(t *testing.T, rowCount int) storeFiles {
	fs := vfs.NewMem()
	store := openSmallStore(t, fs)
	session := store.NewSession()
	session.PutMetadata([]byte("name"), []byte("value"))
	for index := range rowCount {
		session.Insert(makeNumberedKey(index), kv.Version{Timestamp: 1, Exists: true, Value: makeNumberedKey(index)})
	}
	session.Insert([]byte("large"), kv.Version{Timestamp: 1, Exists: true, Value: []byte(testcheck.MakeRandomText(0, 100*rowCount))})
	session.Commit()
	session.Close()
	requireNoError(t, store.Flush())
	store.writeMissingParity()
	requireNoError(t, store.Close())
	return storeFiles{t, fs, makeSmallOptions(fs), rowCount}
}

func (f storeFiles) cloneFiles() storeFiles {
	cloned := vfs.NewMem()
	_, err := vfs.Clone(f.fs, cloned, f.options.Directory, f.options.Directory)
	requireNoError(f.t, err)
	f.fs, f.options.FS = cloned, cloned
	return f
}

// listPaths returns the files whose path satisfies isSelected, the largest last.
func (f storeFiles) listPaths(isSelected func(path string) bool) (paths []string) {
	names, err := f.fs.List(f.options.Directory)
	requireNoError(f.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if path := f.fs.PathJoin(f.options.Directory, name); isSelected(path) {
			paths = append(paths, path)
		}
	}
	slices.SortStableFunc(paths, func(left, right string) int { return len(f.readFile(left)) - len(f.readFile(right)) })
	return paths
}

func (f storeFiles) findLargestTable() string {
	paths := f.listPaths(tablefs.IsTableName)
	return paths[len(paths)-1]
}

func (f storeFiles) findFile(namePrefix string) string {
	return f.listPaths(func(path string) bool { return strings.HasPrefix(f.fs.PathBase(path), namePrefix) })[0]
}

func (f storeFiles) readFile(path string) []byte {
	file, err := f.fs.Open(path)
	requireNoError(f.t, err)
	content, err := io.ReadAll(file)
	requireNoError(f.t, errors.Join(err, file.Close()))
	return content
}

func (f storeFiles) truncateFile(path string, byteCount int) {
	content := f.readFile(path)
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	_, err = file.Write(content[:byteCount])
	requireNoError(f.t, errors.Join(err, file.Close()))
}

func (f storeFiles) flipBits(path string, offset, byteCount int, mask byte) {
	content := f.readFile(path)[offset:][:byteCount]
	for index := range content {
		content[index] ^= mask
	}
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	_, err = file.WriteAt(content, int64(offset))
	requireNoError(f.t, errors.Join(err, file.Close()))
}

// readAllRows fails the test for a wrong row, and returns the store's failure.
func (f storeFiles) readAllRows() error {
	store, err := Open(f.options)
	if err != nil {
		return err
	}
	session := store.NewSession()
	err = catchPanic(func() {
		for index := range f.rowCount {
			requireEqual(f.t, "value", session.Get(makeNumberedKey(index), hlc.MaxTimestamp).Value, makeNumberedKey(index))
		}
	})
	session.Close()
	return errors.Join(err, store.Close())
}

func TestBitErrorIsHarmlessOrRepaired(t *testing.T) {
	// Pebble's checksums do not cover the footer, so each of its bits is tried.
	const footerBytes, bitStride = 53, 97
	var repairCount atomic.Int64
	original := createStoreFiles(t, 3)
	original.options.OnTableRepaired = func() { repairCount.Add(1) }
	largestTable := original.findLargestTable()
	for _, path := range original.listPaths(func(path string) bool { return tablefs.IsTableName(path) || strings.Contains(path, "OPTIONS") }) {
		byteCount := len(original.readFile(path))
		for bit := range 8 * byteCount {
			if isInFooter := path == largestTable && bit/8 >= byteCount-footerBytes; !isInFooter && bit%bitStride != 0 {
				continue
			}
			files := original.cloneFiles()
			files.flipBits(path, bit/8, 1, 1<<(bit%8))
			if err := files.readAllRows(); err != nil {
				t.Fatalf("path=%s bit=%d: error=%v", path, bit, err)
			}
		}
	}
	if repairCount.Load() == 0 {
		t.Fatal("no bit error was detected")
	}
}

func TestDamagedManifestRemovesNoTable(t *testing.T) {
	original := createStoreFiles(t, 3)
	original.options.KeepsObsoleteTables = true
	path := original.findFile("MANIFEST-")
	for offset := range len(original.readFile(path)) {
		flipped, truncated := original.cloneFiles(), original.cloneFiles()
		flipped.flipBits(path, offset, 1, 1<<(offset%8))
		truncated.truncateFile(path, offset)
		for _, files := range []storeFiles{flipped, truncated} {
			if store, err := Open(files.options); err == nil {
				requireNoError(t, store.Close())
			} else if _, namesTable := errors.AsType[*tablefs.TableError](err); namesTable {
				requireErrorIs(t, err, ErrCorrupt)
			} else {
				requireErrorIs(t, err, ErrCorruptManifest)
			}
			requireEqual(t, "tables", files.listPaths(tablefs.IsTableName), original.listPaths(tablefs.IsTableName))
		}
	}
}

func TestObsoleteTableIsRemovedOnRequest(t *testing.T) {
	files := createStoreFiles(t, 3)
	files.options.KeepsObsoleteTables = true
	expected := files.listPaths(tablefs.IsTableName)
	requireNoError(t, vfs.Copy(files.fs, expected[0], files.fs.PathJoin(files.options.Directory, "000900.sst")))
	store, err := Open(files.options)
	requireNoError(t, err)
	store.db.TestOnlyWaitForCleaning()
	store.RemoveObsoleteTables()
	requireNoError(t, store.Close())
	requireEqual(t, "tables", files.listPaths(tablefs.IsTableName), expected)
}

func TestMissingOrTruncatedFileIsCorruption(t *testing.T) {
	original := createStoreFiles(t, 3)
	for _, path := range []string{original.findLargestTable(), original.findFile("MANIFEST-"), original.findFile("marker.manifest"), original.findFile("marker.format")} {
		files := original.cloneFiles()
		requireNoError(t, files.fs.Remove(path))
		requireErrorIs(t, files.readAllRows(), ErrCorrupt)
	}
	original.truncateFile(original.findLargestTable(), 100)
	cause := original.readAllRows()
	requireErrorIs(t, cause, ErrCorrupt)
	_, err := RepairTables(original.options, cause)
	requireErrorIs(t, err, ErrCorrupt)
}

func TestScrubRepairsTablesAndParityAndReportsWorseDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := createStoreFiles(t, 2000)
		var repairCount atomic.Int64
		files.options.OnTableRepaired = func() { repairCount.Add(1) }
		store, err := Open(files.options)
		requireNoError(t, err)
		failures := make(chan error, 1)
		store.WatchFailure(func(err error) { failures <- err })
		store.StartScrub()
		time.Sleep(scrubPause / 2) // Virtual time, as below.
		table := files.findLargestTable()
		for _, path := range []string{table + parity.FileSuffix, table} {
			expected := files.readFile(path)
			files.flipBits(path, parity.SectorBytes, parity.MinStripeCount*parity.SectorBytes, 0xff)
			time.Sleep(2 * scrubPause)
			requireEqual(t, "is_restored", bytes.Equal(files.readFile(path), expected), true)
		}
		requireEqual(t, "repair_count", repairCount.Load(), 1)
		requireEqual(t, "failure_count", len(failures), 0)

		files.flipBits(table, 0, 2*parity.MinStripeCount*parity.SectorBytes, 0xff)
		time.Sleep(2 * scrubPause)
		requireEqual(t, "failure_count", len(failures), 1)
		requireStorageError(t, store.Close(), ErrCorrupt)
	})
}

func TestDamagedTableGetsNoParity(t *testing.T) {
	const footerBytes = 53
	original := createStoreFiles(t, 3)
	table := original.findLargestTable()
	requireNoError(t, original.fs.Remove(table+parity.FileSuffix))
	for offset := range len(original.readFile(table)) - footerBytes {
		files := original.cloneFiles()
		files.flipBits(table, offset, 1, 1)
		requireErrorIs(t, parity.WriteFile(files.fs, table), ErrCorrupt)
		_, err := newRepairer(files.options.applyDefaults()).RepairTable(table)
		requireErrorIs(t, err, ErrCorrupt)
	}
}

func TestStoreWithLostRowsKeepsItsMetadataUsable(t *testing.T) {
	files := createStoreFiles(t, 3)
	requireNoError(t, files.fs.Remove(files.findLargestTable()))
	requireNoError(t, MarkRowsLost(files.options))
	requireErrorIs(t, MarkRowsLost(files.options), os.ErrExist)
	expected := "value"
	for range 2 {
		store := openSmallStore(t, files.fs)
		requireEqual(t, "has_lost_rows", store.HasLostRows(), true)
		value, _, err := store.GetMetadata([]byte("name"))
		requireNoError(t, err)
		requireEqual(t, "metadata", string(value), expected)
		session := store.NewSession()
		for index := range 16 * maxRunsPerTier {
			expected = fmt.Sprint(index)
			session.Get(makeNumberedKey(0), hlc.MaxTimestamp)
			session.ClearSpans([]kv.Span{{Start: makeNumberedKey(2)}})
			session.Put(makeNumberedKey(1), makeVersion(2, expected))
			session.PutMetadata([]byte("name"), []byte(expected))
			session.Commit()
			requireNoError(t, store.Flush())
		}
		session.Close()
		_, middleErr := store.FindMiddleKey(kv.Span{Start: makeNumberedKey(1)})
		_, listErr := store.ListOccupiedSpans([]kv.Span{{}})
		collectionErr := store.StartCollection(hlc.MakeTimestamp(1<<40, 0), hlc.MakeTimestamp(1<<40, 0)).PublishSpans([]CompleteSpans{wholeStore})
		requireNoError(t, errors.Join(middleErr, listErr, collectionErr, store.Close()))
	}
}
