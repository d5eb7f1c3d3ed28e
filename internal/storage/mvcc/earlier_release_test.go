package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// openUnwrappedPebble opens a store as the releases without a format marker do.
func openUnwrappedPebble(options Options) (*pebble.DB, error) {
	options = options.applyDefaults()
	return pebble.Open(options.Directory, makePebbleOptions(options, options.FS, tablefs.NewLatch(options.Logger)))
}

func (f storeFiles) removeFormatMarker() {
	for _, path := range f.listPaths(func(path string) bool { return strings.Contains(path, tablefs.FormatMarkerPrefix) }) {
		requireNoError(f.t, f.fs.Remove(path))
	}
}

func (f storeFiles) readAllFiles() map[string]string {
	contents := map[string]string{}
	for _, path := range f.listPaths(func(string) bool { return true }) {
		contents[path] = string(f.readFile(path))
	}
	return contents
}

func TestEarlierReleaseFailsBeforeItChangesTheStore(t *testing.T) {
	files := createStoreFiles(t, 3)
	expected := files.readAllFiles()
	if _, err := openUnwrappedPebble(files.options); err == nil || pebble.IsCorruptionError(err) {
		t.Fatalf("error=%v, expected one that is not corruption", err)
	}
	requireEqual(t, "files", files.readAllFiles(), expected)
}

func TestStoreOfALaterReleaseIsRejectedUnchanged(t *testing.T) {
	files, laterVersion := createStoreFiles(t, 3), getFormatVersion(clusterversion.Latest)+1
	for _, name := range []string{fmt.Sprint(tablefs.FormatMarkerPrefix, laterVersion), "staged-1.sst", "000900.sst.parity"} {
		requireNoError(t, createEmptyFile(files.options, name))
	}
	expected := files.readAllFiles()
	if _, err := Open(files.options); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), fmt.Sprint("format_version=", laterVersion)) {
		t.Fatalf("error=%v, expected one that names format_version and is not ErrCorrupt", err)
	}
	requireEqual(t, "files", files.readAllFiles(), expected)
}

func TestStoreWithAnEarlierMarkerGetsTheCurrentOne(t *testing.T) {
	files := createStoreFiles(t, 3)
	files.removeFormatMarker()
	requireNoError(t, createEmptyFile(files.options, fmt.Sprint(tablefs.FormatMarkerPrefix, formatVersion-1)))
	store, err := Open(files.options)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	markedVersion, err := readFormatMarker(files.options)
	requireNoError(t, err)
	requireEqual(t, "marked_version", markedVersion, formatVersion)
}

func TestTableThatSpansBothTiersLosesNoRow(t *testing.T) {
	for _, keys := range [][tierCount]string{{lowerTier: "b", upperTier: "y"}, {lowerTier: "y", upperTier: "b"}, {lowerTier: "b", upperTier: "b"}} {
		fs := vfs.NewMem()
		files := storeFiles{t: t, fs: fs, options: Options{Directory: "store", FS: fs}}
		t.Run("write", func(t *testing.T) {
			store, session := openManualStore(t, fs, 4<<10)
			s := collectedStore{Session: session, t: t}
			s.Put([]byte(keys[lowerTier]), makeVersion(1, "lower"))
			s.flushStore()
			mergeAllKeys(t, store, upperTier, lowerTier)
			s.Put([]byte(keys[upperTier]), makeVersion(2, "upper"))
			s.flushStore()
		})
		files.removeFormatMarker()
		db, err := openUnwrappedPebble(files.options)
		requireNoError(t, err)
		// The table of these tombstones overlaps all others, so the compaction has one output.
		first, last := rowcodec.AllMetadata.Lower, upperTier.appendStoredKey(nil, rowcodec.AllVersions.Upper)
		requireNoError(t, errors.Join(db.Delete(first, pebble.NoSync), db.Delete(last, pebble.NoSync), db.Compact(t.Context(), first, last, false)))
		requireEqual(t, "table_count", db.Metrics().Total().TablesCount, 1)
		requireNoError(t, db.Close())

		store, session := openManualStore(t, fs, 4<<10)
		s := collectedStore{Session: session, t: t}
		s.Put([]byte("a"), makeVersion(3, "new"))
		s.flushStore()
		mergeAllKeys(t, store, upperTier, lowerTier)
		requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 3)
		store.mergeWhileDue()
		mergeAllKeys(t, store, lowerTier, lowerTier)
		requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 3)
	}
}

func TestMergeExcisesNoTableThatItsLayoutOmits(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	s := collectedStore{Session: session, t: t}
	for _, key := range []string{"a", "b"} {
		s.Put([]byte(key), makeVersion(1, "value"))
		s.flushStore()
	}
	layout := store.getLayout()
	index := slices.IndexFunc(layout.tables, func(table layoutTable) bool { return table.tier == upperTier })
	layout.tables[index].tier = lowerTier
	if _, err := store.newMergeStep(upperTier, lowerTier).mergeBounds(rowcodec.AllVersions); err == nil || !strings.Contains(err.Error(), layout.tables[index].fileName) {
		t.Errorf("error=%v, expected one that names table=%s", err, layout.tables[index].fileName)
	}
	requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 2)
}

func TestLostRowsMarkOfAnEarlierReleaseStaysOnlyIfRowsAreLost(t *testing.T) {
	flushMetadata := func(key string) func(storeFiles) {
		return func(files storeFiles) {
			store := openSmallStore(files.t, files.fs)
			session := store.NewSession()
			session.PutMetadata([]byte(key), nil)
			session.DeleteMetadata([]byte(lostRowsMetadataKey)) // An earlier release does not write it.
			session.Commit()
			session.Close()
			requireNoError(files.t, errors.Join(store.Flush(), store.Close()))
		}
	}
	for name, test := range map[string]struct {
		changeFiles func(storeFiles)
		hasLostRows bool
	}{
		"intact":             {func(storeFiles) {}, false},
		"missing parity":     {func(f storeFiles) { requireNoError(f.t, f.fs.Remove(f.findLargestTable()+parity.FileSuffix)) }, false},
		"flushed identity":   {flushMetadata("node/identity"), false},
		"flushed checkpoint": {flushMetadata("replica/1"), true},
		"missing table":      {func(f storeFiles) { requireNoError(f.t, f.fs.Remove(f.findLargestTable())) }, true},
		"damaged table":      {func(f storeFiles) { f.flipBits(f.findLargestTable(), 0, 36<<10, 1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			files := createStoreFiles(t, 400)
			requireNoError(t, MarkRowsLost(files.options))
			test.changeFiles(files)
			files.removeFormatMarker()
			store := openSmallStore(t, files.fs)
			requireNoError(t, store.Close())
			if requireEqual(t, "has_lost_rows", store.HasLostRows(), test.hasLostRows); !test.hasLostRows {
				requireNoError(t, files.readAllRows())
			}
		})
	}
}
