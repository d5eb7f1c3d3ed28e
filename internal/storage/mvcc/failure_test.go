package mvcc

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func catchPanic(run func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = value.(*StorageError)
		}
	}()
	run()
	return nil
}

func requireStorageError(t *testing.T, err, cause error) {
	t.Helper()
	if _, isStorageError := errors.AsType[*StorageError](err); !isStorageError {
		t.Fatalf("error=%v, expected a *StorageError", err)
	}
	requireErrorIs(t, err, cause)
}

func TestBackPressureBoundsMemoryAndEndsWhenTheFlushFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		releaseFlush := make(chan struct{})
		store := openSmallStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpCreate || !tablefs.IsTableName(operation.Path) {
				return nil
			}
			<-releaseFlush
			return errorfs.ErrInjected
		})))
		synctest.Wait() // The build of the key filter must not wait for the flush's mutex.
		session := store.NewSession()
		result := make(chan error)
		go func() {
			result <- catchPanic(func() {
				for batchNumber := 1; batchNumber <= 2000; batchNumber++ {
					commitNumberedBatch(session, batchNumber)
				}
			})
		}()
		time.Sleep(time.Second) // Virtual time: it passes only once the writer is blocked.
		buffers := store.buffers.Load()
		queuedBytes := buffers.Active.GetUsedBytes() + buffers.Sealed.GetUsedBytes()
		if limit := 2*stallFactor*store.options.MemtableBytes + 100<<10; queuedBytes > limit {
			t.Errorf("queued_bytes=%d exceeds %d", queuedBytes, limit)
		}
		close(releaseFlush)
		requireStorageError(t, <-result, errorfs.ErrInjected)
		requireStorageError(t, store.Flush(), errorfs.ErrInjected)
		session.Close()
		requireStorageError(t, store.Close(), errorfs.ErrInjected)
	})
}

// makeDamagedStore flushes one key, and then inverts the byte at offset in each
// file whose name contains fileNamePart.
func makeDamagedStore(t *testing.T, fileNamePart string, offset int) vfs.FS {
	fs := vfs.NewMem()
	store := openSmallStore(t, fs)
	requireNoError(t, store.Flush())
	directory := makeSmallOptions(fs).Directory
	intactNames, err := fs.List(directory)
	requireNoError(t, err)
	session := store.NewSession()
	session.Put([]byte("key"), makeVersion(1, testcheck.MakeRandomText(0, 5000)))
	session.Commit()
	session.Close()
	requireNoError(t, store.Flush())
	requireNoError(t, store.Close())
	names, err := fs.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		// The first table holds the format version, which Open reads.
		if !strings.Contains(name, fileNamePart) || strings.HasPrefix(name, "marker.") || (fileNamePart == ".sst" && slices.Contains(intactNames, name)) {
			continue
		}
		file, err := fs.OpenReadWrite(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		data, err := io.ReadAll(file)
		requireNoError(t, err)
		// Each flush also writes a small table of metadata, which Open reads.
		if offset < len(data) {
			_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
		}
		requireNoError(t, errors.Join(err, file.Close()))
	}
	return fs
}

func TestReadOfDamagedTableReportsCorruption(t *testing.T) {
	visitAll := func([]byte, kv.Version) bool { return true }
	for name, read := range map[string]func(*Store, *Session){
		"get":          func(_ *Store, s *Session) { s.Get([]byte("key"), hlc.MaxTimestamp) },
		"scan":         func(_ *Store, s *Session) { s.Scan(kv.Span{}, hlc.MaxTimestamp, false, visitAll) },
		"reverse scan": func(_ *Store, s *Session) { s.Scan(kv.Span{}, hlc.MaxTimestamp, true, visitAll) },
		"find newer":   func(_ *Store, s *Session) { s.FindNewerKey(MakeUnlimitedPiece(), kv.Span{}, 0) },
		"export": func(store *Store, _ *Session) {
			exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeWholeRequest(0))
			defer exporter.Close()
			if _, _, err := exporter.ReadChunk(nil, 1<<20); err != nil {
				panic(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openSmallStore(t, makeDamagedStore(t, ".sst", 1000))
			session := store.NewSession()
			requireStorageError(t, catchPanic(func() { read(store, session) }), ErrCorrupt)
			session.Close()
			requireStorageError(t, store.Close(), ErrCorrupt)
		})
	}
}

func TestOpenOnAFullDiskWithADueMergeFailsWithoutAPanic(t *testing.T) {
	const batchCount = 4 * minRunsPerTier
	original := vfs.NewCrashableMem()
	store := newStore(makeSmallOptions(original))
	store.mergeTask.run = func() {}
	requireNoError(t, store.openDatabase())
	session := store.NewSession()
	for batchNumber := range batchCount {
		commitNumberedBatch(session, batchNumber+1)
		requireNoError(t, store.Flush())
	}
	session.Close()
	requireNoError(t, store.Close())

	for firstFailingIndex, isOpen := int64(1), false; !isOpen; firstFailingIndex++ {
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		// The merge races with the failure.
		for range 5 {
			var writeCount atomic.Int64
			store, err := Open(makeSmallOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) >= firstFailingIndex {
					return syscall.ENOSPC
				}
				return nil
			}))))
			if isOpen = err == nil; isOpen {
				err = store.Close()
			}
			if err != nil {
				requireStorageError(t, err, syscall.ENOSPC)
			}
		}
		checkBatchPrefix(t, fs, batchCount)
	}
}

func TestOpenOfDamagedManifestReportsCorruption(t *testing.T) {
	_, err := Open(makeSmallOptions(makeDamagedStore(t, "MANIFEST-", 10)))
	requireStorageError(t, err, ErrCorrupt)
}
