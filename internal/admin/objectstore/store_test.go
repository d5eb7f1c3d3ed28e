package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func putObject(t *testing.T, store objectstore.Store, name, content string, expected objectstore.Version) objectstore.Version {
	t.Helper()
	version, err := store.PutObject(t.Context(), name, []byte(content), expected)
	testcheck.RequireNoError(t, err)
	return version
}

func readWholeObject(ctx context.Context, store objectstore.Store, name string) ([]byte, error) {
	reader, err := store.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func checkErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error=%v, expected %v", err, expected)
	}
}

func TestStoresKeepTheSameContract(t *testing.T) {
	server := s3test.StartServer(t)
	for name, test := range map[string]func(*testing.T, objectstore.Store){
		"sizes": testObjectSizes, "conditions": testConditions, "counter": testConcurrentCounter, "listing": testListing, "lease": testLease,
	} {
		t.Run(name+"/directory", func(t *testing.T) { test(t, objectstore.Directory(filepath.Join(t.TempDir(), "new", "path"))) })
		t.Run(name+"/s3", func(t *testing.T) {
			// The objects of a longer prefix must stay invisible.
			putObject(t, s3test.OpenStore(t, "ä b+%/"+name+"2", server.GetConfig()), "other", "", objectstore.Absent)
			test(t, s3test.OpenStore(t, "ä b+%/"+name, server.GetConfig()))
		})
	}
}

func testObjectSizes(t *testing.T, store objectstore.Store) {
	for _, size := range []int{0, 1, 8 << 20, 16<<20 + 1} {
		name, expected := strconv.Itoa(size), testcheck.MakeRandomText(size, size)
		putObject(t, store, name, expected, objectstore.Absent)
		content, err := readWholeObject(t.Context(), store, name)
		if err != nil || string(content) != expected {
			t.Errorf("OpenObject returned %d bytes and error=%v, expected %d", len(content), err, size)
		}
		content, _, err = store.ReadObject(t.Context(), name, 1)
		if size > 1 {
			testcheck.CheckErrorText(t, err, "exceeds max_bytes=1")
		} else if err != nil || string(content) != expected {
			t.Errorf("ReadObject returned %q and error=%v, expected %q", content, err, expected)
		}
	}
	_, err := store.OpenObject(t.Context(), "missing")
	checkErrorIs(t, err, fs.ErrNotExist)
}

func testConditions(t *testing.T, store objectstore.Store) {
	first := putObject(t, store, "a", "first", objectstore.Absent)
	second := putObject(t, store, "a", "second", first)
	for _, stale := range []objectstore.Version{objectstore.Absent, first} {
		_, err := store.PutObject(t.Context(), "a", []byte("third"), stale)
		checkErrorIs(t, err, objectstore.ErrConflict)
	}
	content, version, err := store.ReadObject(t.Context(), "a", 100)
	if err != nil || string(content) != "second" || version != second {
		t.Errorf("content=%q version=%s error=%v, expected the second write with version=%s", content, version, err, second)
	}
	for range 2 {
		testcheck.RequireNoError(t, store.DeleteObject(t.Context(), "a"))
	}
	_, err = store.PutObject(t.Context(), "a", []byte("third"), second)
	checkErrorIs(t, err, objectstore.ErrConflict)
	if names, err := store.ListObjects(t.Context()); err != nil || len(names) > 0 {
		t.Errorf("names=%q error=%v, expected no remains of the refused writes", names, err)
	}
}

func testConcurrentCounter(t *testing.T, store objectstore.Store) {
	const writerCount, writesPerWriter = 4, 10
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for writeCount := 0; writeCount < writesPerWriter; {
				content, version, err := store.ReadObject(t.Context(), "counter", 100)
				if err == nil || errors.Is(err, fs.ErrNotExist) {
					_, err = store.PutObject(t.Context(), "counter", append(content, byte(writer)), version)
				}
				if err == nil {
					writeCount++
				} else if !errors.Is(err, objectstore.ErrConflict) {
					return err
				}
			}
			return nil
		})
	}
	testcheck.RequireNoError(t, writers.Wait())
	content, err := readWholeObject(t.Context(), store, "counter")
	testcheck.RequireNoError(t, err)
	for writer := range writerCount {
		if writeCount := bytes.Count(content, []byte{byte(writer)}); writeCount != writesPerWriter {
			t.Errorf("writer=%d has write_count=%d, expected %d", writer, writeCount, writesPerWriter)
		}
	}
}

func testListing(t *testing.T, store objectstore.Store) {
	// A page of S3 has 1,000 names.
	objectCount := 1005
	if _, isDirectory := store.(objectstore.Directory); isDirectory {
		objectCount = 3
	}
	var expected []string
	var writers errgroup.Group
	writers.SetLimit(8)
	for index := range objectCount {
		name := fmt.Sprintf("%04d", index)
		expected = append(expected, name)
		writers.Go(func() error {
			_, err := store.PutObject(t.Context(), name, nil, objectstore.Absent)
			return err
		})
	}
	testcheck.RequireNoError(t, writers.Wait())
	names, err := store.ListObjects(t.Context())
	slices.Sort(names)
	if err != nil || !slices.Equal(names, expected) {
		t.Errorf("listed %d names with error=%v, expected %d", len(names), err, objectCount)
	}
}

func testLease(t *testing.T, store objectstore.Store) {
	// The holder of this lease is dead.
	putObject(t, store, "lease", "dead", objectstore.Absent)
	lease, leased, err := objectstore.AcquireLease(t.Context(), store, "lease", 100*time.Millisecond)
	testcheck.RequireNoError(t, err)
	_, _, err = objectstore.AcquireLease(t.Context(), store, "lease", time.Hour)
	checkErrorIs(t, err, objectstore.ErrLeaseHeld)
	testcheck.RequireNoError(t, leased.Err())
	lease.Release(t.Context())

	lease, leased, err = objectstore.AcquireLease(t.Context(), store, "lease", time.Hour)
	testcheck.RequireNoError(t, err)
	for err = objectstore.ErrConflict; errors.Is(err, objectstore.ErrConflict); {
		_, version, _ := store.ReadObject(t.Context(), "lease", 100)
		_, err = store.PutObject(t.Context(), "lease", []byte("successor"), version)
	}
	testcheck.RequireNoError(t, err)
	<-leased.Done()
	checkErrorIs(t, context.Cause(leased), objectstore.ErrLeaseLost)
	lease.Release(t.Context())
	if content, err := readWholeObject(t.Context(), store, "lease"); string(content) != "successor" {
		t.Errorf("content=%q error=%v, expected the successor's lease", content, err)
	}
}
