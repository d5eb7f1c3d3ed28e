package mvcc

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// constantLinkCountFS reports one link for every file, as some network and FUSE file systems do.
type constantLinkCountFS struct{ vfs.FS }

func (fs constantLinkCountFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(path)
	if err == nil {
		info.Sys().(*syscall.Stat_t).Nlink = 1
	}
	return info, err
}

// A backup tool may hold a hard link or a descriptor of a table that the store removes.
func TestRemovedTablesKeepTheirContent(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "constant link count": constantLinkCountFS{vfs.Default}} {
		t.Run(name, func(t *testing.T) { checkRemovedTables(t, fs) })
	}
}

func checkRemovedTables(t *testing.T, fs vfs.FS) {
	const roundCount, keyCount = 6, 300
	options := Options{Directory: t.TempDir(), FS: fs, MemtableBytes: 1 << 20}
	store, err := Open(options)
	requireNoError(t, err)
	store.SetSpaceUrgent(true) // It ends the pacing.
	session, expectedContents := store.NewSession(), map[*os.File][]byte{}
	makeValue := func(round, index int) string { return testcheck.MakeRandomText(round*keyCount+index, 1000-10*round) }
	for round := 1; round <= roundCount; round++ {
		for index := range keyCount {
			session.Put(makeNumberedKey(index), makeVersion(hlc.Timestamp(round), makeValue(round, index)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		store.writeMissingParity()
		paths, err := filepath.Glob(filepath.Join(options.Directory, "*"+tablefs.TableSuffix+"*"))
		requireNoError(t, err)
		for _, path := range paths {
			if tablefs.IsStagedName(filepath.Base(path)) {
				continue // A merge in the background may still be writing it.
			}
			file, err := os.Open(path)
			if errors.Is(err, os.ErrNotExist) {
				continue // Pebble removes obsolete tables in the background.
			}
			requireNoError(t, err)
			defer file.Close()
			expectedContents[file], err = io.ReadAll(file)
			requireNoError(t, err)
		}
		mergeAllKeys(t, store, upperTier, lowerTier)
		mergeAllKeys(t, store, lowerTier, lowerTier)
	}
	session.Close()
	requireNoError(t, store.Close())

	for file, expected := range expectedContents {
		actual, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<40))
		requireNoError(t, err)
		requireEqual(t, file.Name()+" is_unchanged", bytes.Equal(actual, expected), true)
	}
	store, err = Open(options)
	requireNoError(t, err)
	session = store.NewSession()
	for round := 1; round <= roundCount; round++ {
		for index := range keyCount {
			requireEqual(t, "version", session.Get(makeNumberedKey(index), hlc.Timestamp(round)), makeVersion(hlc.Timestamp(round), makeValue(round, index)))
		}
	}
	session.Close()
	requireNoError(t, store.Close())
}
