package mvcc

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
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

func requireErrorIs(t testReporter, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v, expected %v", err, expected)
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

// openTestSession returns a small store and a session that close with the test.
func openTestSession(t *testing.T, fs vfs.FS) (*Store, *Session) {
	t.Helper()
	store := openSmallStore(t, fs)
	session := store.NewSession()
	t.Cleanup(func() {
		session.Close()
		requireNoError(t, store.Close())
	})
	return store, session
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

func TestOpenRejectsUnknownFormatVersion(t *testing.T) {
	fs := vfs.NewMem()
	store := openSmallStore(t, fs)
	requireNoError(t, store.db.Set(formatVersionKey, []byte{formatVersion + 1}, pebble.NoSync))
	requireNoError(t, errors.Join(store.db.Flush(), store.Close()))
	_, err := Open(makeSmallOptions(fs))
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format_version") {
		t.Fatalf("error=%v, expected one that names format_version and is not ErrCorrupt", err)
	}
}

func TestMetadataMayExceedTheMemtable(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	expected := bytes.Repeat([]byte("metadata"), 4<<20)
	session.PutMetadata([]byte("key"), expected)
	session.Commit()
	requireNoError(t, store.Flush())
	actual, _, err := store.GetMetadata([]byte("key"))
	requireNoError(t, err)
	requireEqual(t, "is_equal", bytes.Equal(actual, expected), true)
}

func TestVisitorErrorStopsScanMetadataWithoutFailingTheStore(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	session.PutMetadata([]byte("a"), nil)
	session.PutMetadata([]byte("b"), nil)
	session.Commit()
	visitErr, visitCount := errors.New("visitor failed"), 0
	requireErrorIs(t, store.ScanMetadata(nil, func(_, _ []byte) error { visitCount++; return visitErr }), visitErr)
	requireEqual(t, "visit_count", visitCount, 1)
	requireNoError(t, store.Flush())
}
