package mvcc

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func makeSavingOptions(fs vfs.FS) Options {
	return Options{Directory: "store", FS: fs, MemtableBytes: 1 << 20, KeyFilterBytes: 8 << 20, MergesSynchronously: true}
}

func listFilterFiles(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List("store")
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, tablefs.KeyFilterPrefix) {
			paths = append(paths, fs.PathJoin("store", name))
		}
	}
	return paths
}

func saveKeyFilter(t testReporter, store *Store) {
	store.filterBuilder.mutex.Lock()
	defer store.filterBuilder.mutex.Unlock()
	requireNoError(t, store.saveKeyFilter(store.keyFilter.Load()))
}

// checkRestartedFilter opens the store with all threads, and reports whether it has used the saved filter.
func checkRestartedFilter(t *testing.T, fs vfs.FS, keyCount int) (isLoaded bool) {
	options := makeSavingOptions(fs)
	options.MergesSynchronously = false
	store, err := Open(options)
	requireNoError(t, err)
	waitUntilFilterLoaded(store)
	if fraction := checkNumberedKeys(t, store, keyCount); fraction > 0.01 {
		t.Errorf("false_positive_fraction=%v, expected at most 0.01", fraction)
	}
	requireNoError(t, store.Close())
	requireEqual(t, "has_obsolete_file", len(listFilterFiles(t, fs)) > 1, false)
	return store.filterBuilder.attemptedSequence != 0
}

func TestRestartReadsOnlyTheKeyLogAfterTheSavedFilter(t *testing.T) {
	const keyCount = 40_000
	options := makeSavingOptions(vfs.NewMem())
	// No buffer fills, so each putNumberedKeys is one flush.
	options.MemtableBytes, options.KeyFilterBytes = 32<<20, 256<<10
	store := openStoreWithoutMerges(t, options)
	putNumberedKeys(t, store, 0, keyCount-100)
	requireEqual(t, "file_count", len(listFilterFiles(t, options.FS)), 0)
	store.background.stopGoroutines()
	store.options.MemtableBytes = keyCount
	putNumberedKeys(t, store, keyCount-100, keyCount-50)
	requireEqual(t, "file_count", len(listFilterFiles(t, options.FS)), 1)
	putNumberedKeys(t, store, keyCount-50, keyCount)
	requireNoError(t, store.Close())

	meter := &tableReadMeter{FS: options.FS}
	store = newStore(makeSavingOptions(meter))
	store.mergeTask.run, store.filterTask.run = func() {}, func() {}
	requireNoError(t, store.openDatabase())
	meter.readBytes.Store(0)
	store.maintainKeyFilter()
	if maxBytes := int64(keyCount * filterHashBytes / 4); meter.readBytes.Load() > maxBytes {
		t.Errorf("read_bytes=%d, expected at most %d", meter.readBytes.Load(), maxBytes)
	}
	checkNumberedKeys(t, store, keyCount)
	store.SetSpaceUrgent(true)
	store.maintainKeyFilter()
	requireEqual(t, "file_count on a full disk", len(listFilterFiles(t, options.FS)), 0)
	requireNoError(t, store.Close())
	requireEqual(t, "is_loaded", checkRestartedFilter(t, options.FS, keyCount), false)
}

func TestCrashAtEachStepOfASaveHidesNoKey(t *testing.T) {
	const keyCount = 300
	fs := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	isRecording := false
	recordCrash := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
	}
	store := openStoreWithoutMerges(t, makeSavingOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recordCrash()
		}
		return nil
	}))))
	putNumberedKeys(t, store, 0, keyCount/2)
	saveKeyFilter(t, store)
	putNumberedKeys(t, store, keyCount/2, keyCount)
	mutex.Lock()
	isRecording = true
	mutex.Unlock()
	saveKeyFilter(t, store)
	recordCrash()
	requireNoError(t, store.Close())
	for _, crashed := range crashes {
		// The keys of the next run follow the saved filter, whichever that is.
		store := openStoreWithoutMerges(t, makeSavingOptions(crashed))
		putNumberedKeys(t, store, keyCount, 2*keyCount)
		requireNoError(t, store.Close())
		requireEqual(t, "is_loaded", checkRestartedFilter(t, crashed, 2*keyCount), true)
	}
}

func TestDamagedOrForeignFilterFileHidesNoKey(t *testing.T) {
	const keyCount = 300
	for name, test := range map[string]struct {
		changeContent func(content []byte) []byte
		isLoaded      bool
	}{
		"intact":                  {func(content []byte) []byte { return content }, true},
		"truncated":               {func(content []byte) []byte { return content[:len(content)-1] }, false},
		"filter of another store": {func(content []byte) []byte { return make([]byte, len(content)) }, false},
		"last chunk damaged":      {func(content []byte) []byte { return append(content[:len(content)-1], ^content[len(content)-1]) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			options := makeSavingOptions(fs)
			options.MemtableBytes = 40 << 20 // The filter has two chunks.
			store := openStoreWithoutMerges(t, options)
			putNumberedKeys(t, store, 0, keyCount)
			saveKeyFilter(t, store)
			requireNoError(t, store.Close())
			path := listFilterFiles(t, fs)[0]
			content := test.changeContent(storeFiles{t: t, fs: fs}.readFile(path))
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.Write(content)
			requireNoError(t, err)
			requireNoError(t, file.Close())
			requireEqual(t, "is_loaded", checkRestartedFilter(t, fs, keyCount), test.isLoaded)
		})
	}
}

func FuzzSavedFilter(f *testing.F) {
	f.Add(codec.Append(nil, &savedFilter{sequence: 2, blockCount: 1, keyCount: 3, chunkDigests: []uint64{4}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		saved, err := decodeSavedFilter(encoded)
		if err == nil {
			requireEqual(t, "has_all_digests", saved.blockCount <= uint64(len(saved.chunkDigests))*blocksPerFilterChunk, true)
		}
	})
}
