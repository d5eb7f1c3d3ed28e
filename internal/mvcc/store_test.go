package mvcc

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// testReporter is what *testing.T and *rapid.T have in common.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t testReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireEqual[T any](t testReporter, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func makeSmallOptions(fs vfs.FS) Options {
	return Options{Directory: "node/store", FS: fs, CacheBytes: 64 << 10, MemtableBytes: 64 << 10}
}

func openSmallStore(t testReporter, fs vfs.FS) *Store {
	t.Helper()
	store, err := Open(makeSmallOptions(fs))
	requireNoError(t, err)
	return store
}

func makeVersion(timestamp hlc.Timestamp, value string) kv.Version {
	return kv.Version{Timestamp: timestamp, Exists: true, Value: []byte(value)}
}

func TestCloseKeepsOnlyFlushedWrites(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	store, err := Open(options)
	requireNoError(t, err)
	session := store.NewSession()
	session.Put([]byte("key"), makeVersion(1, "flushed"))
	session.Commit()
	requireNoError(t, store.Flush())
	session.Put([]byte("key"), makeVersion(2, "committed"))
	requireEqual(t, "version", session.Get([]byte("key"), hlc.MaxTimestamp), makeVersion(2, "committed"))
	session.Close()
	requireNoError(t, store.Close())

	store, err = Open(options)
	requireNoError(t, err)
	session = store.NewSession()
	requireEqual(t, "version", session.Get([]byte("key"), hlc.MaxTimestamp), makeVersion(1, "flushed"))
	session.Close()
	requireNoError(t, store.Close())
}
