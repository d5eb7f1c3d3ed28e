package mvcc

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func TestReadsRepairManyTablesWithoutAFailureOfTheStore(t *testing.T) {
	files := createAlignedTables(t, 100)
	var repairCount atomic.Int64
	files.options.OnTableRepaired = func() { repairCount.Add(1) }
	files.flipBits(files.olderPath, 50_000, 1, 1)
	files.flipBits(files.newerPath, len(files.readFile(files.newerPath))-1, 1, 1)
	requireNoError(t, files.useStore(files.scanRows))
	requireEqual(t, "repair_count", repairCount.Load(), 2)
}

// readHookFS passes the result of each read of path through afterRead.
type readHookFS struct {
	vfs.FS
	path      string
	afterRead func(start, end int64) error
}

func (fs *readHookFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || path != fs.path {
		return file, err
	}
	return readHookFile{file, fs}, nil
}

type readHookFile struct {
	vfs.File
	fs *readHookFS
}

func (f readHookFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if hookErr := f.fs.afterRead(offset, offset+int64(len(buffer))); hookErr != nil {
		return 0, hookErr
	}
	return byteCount, err
}

func TestReadSucceedsIfTheScrubRepairsItsTableFirst(t *testing.T) {
	const damagedOffset = 50_000
	files := createAlignedTables(t, 100)
	files.flipBits(files.newerPath, damagedOffset, 1, 1)
	scrubOptions, repairCount := files.options, 0
	scrubOptions.OnTableRepaired = func() { repairCount++ }
	files.options.FS = &readHookFS{files.fs, files.newerPath, func(start, end int64) (err error) {
		if start <= damagedOffset && damagedOffset < end {
			_, err = RepairTables(scrubOptions, nil)
		}
		return err
	}}
	requireNoError(t, files.useStore(files.scanRows))
	requireEqual(t, "repair_count", repairCount, 1)
}

func TestUnreadablePagesAreRewrittenFromTheParity(t *testing.T) {
	const firstOffset = 40 << 10
	for byteCount, isRepairable := range map[int64]bool{4 << 10: true, 32 << 10: true, 36 << 10: false} {
		files := createAlignedTables(t, 100)
		expected := string(files.readFile(files.newerPath))
		files.flipBits(files.newerPath, firstOffset, int(byteCount), 0xff)
		// As on a disk, the pages are readable again once they are written.
		files.options.FS = &readHookFS{files.fs, files.newerPath, func(start, end int64) error {
			if max(start, firstOffset) < min(end, firstOffset+byteCount) && string(files.readFile(files.newerPath)) != expected {
				return syscall.EIO
			}
			return nil
		}}
		if err := files.useStore(files.scanRows); isRepairable {
			requireNoError(t, err)
		} else if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), files.newerPath) {
			t.Errorf("error=%v, expected EIO with path=%s and without ErrCorrupt", err, files.newerPath)
		}
	}
}

func TestStoreWithLostRowsNeedsOnlyItsTablesWithMetadata(t *testing.T) {
	files := createAlignedTables(t, 10)
	flushMetadata := func(s *Session, value string) error {
		s.PutMetadata([]byte("name"), []byte(value))
		s.Commit()
		return s.store.Flush()
	}
	// These have the rows, the key log and the rows of the format.
	paths := files.listPaths(tablefs.IsTableName)
	requireNoError(t, files.useStore(func(s *Session) error { return flushMetadata(s, "0") }))
	for _, path := range paths {
		files.truncateFile(path, 100)
	}
	requireNoError(t, MarkRowsLost(files.options))
	for index := range 2 {
		requireNoError(t, files.useStore(func(s *Session) error {
			value, _, err := s.store.GetMetadata([]byte("name"))
			requireEqual(t, "metadata", string(value), fmt.Sprint(index))
			s.Put([]byte("key"), makeVersion(3, "value"))
			s.Commit()
			return errors.Join(err, s.store.commitHorizons(Horizons{History: 1}), s.store.Flush(), flushMetadata(s, fmt.Sprint(index+1)))
		}))
	}
}

func TestUnreadableTableIsCorruptOnlyIfItStaysSoOnAWorkingDisk(t *testing.T) {
	for name, test := range map[string]struct {
		duration   time.Duration
		isDiskWide bool
		expected   error
	}{
		"bad sectors":  {duration: time.Hour, expected: ErrCorrupt},
		"brief fault":  {duration: 8 * time.Second},
		"disk failure": {duration: time.Hour, isDiskWide: true, expected: syscall.EIO},
	} {
		files := createAlignedTables(t, 10)
		synctest.Test(t, func(t *testing.T) {
			options, endsAt := files.options, time.Now().Add(test.duration)
			options.FS = errorfs.Wrap(files.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && (test.isDiskWide || operation.Path == files.newerPath) && time.Now().Before(endsAt) {
					return syscall.EIO
				}
				return nil
			}))
			_, err := RetryUnreadableTable(t.Context(), options, files.newerPath)
			if !errors.Is(err, test.expected) || errors.Is(err, ErrCorrupt) != errors.Is(test.expected, ErrCorrupt) {
				t.Errorf("%s: error=%v, expected %v", name, err, test.expected)
			}
		})
	}
}
