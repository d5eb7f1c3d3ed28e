package objectstore_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestWriterThatIsPausedWithTheLockIsFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store := objectstore.Directory(directory)
		version := putObject(t, store, "a", "first", objectstore.Absent)
		// The paused writer has compared the version, and renames next.
		temporaryPath := filepath.Join(directory, "a.1"+objectstore.TemporarySuffix)
		testcheck.RequireNoError(t, os.WriteFile(temporaryPath, []byte("paused"), 0o600))
		lock, err := os.Open(filepath.Join(directory, ".lock"))
		testcheck.RequireNoError(t, err)
		defer lock.Close()
		testcheck.RequireNoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var writers errgroup.Group
		for name, expected := range map[string]objectstore.Version{"a": version, "b": objectstore.Absent, "c": objectstore.Absent} {
			writers.Go(func() error {
				_, err := store.PutObject(ctx, name, []byte("successor"), expected)
				return err
			})
		}
		testcheck.RequireNoError(t, writers.Wait())
		checkErrorIs(t, os.Rename(temporaryPath, filepath.Join(directory, "a")), fs.ErrNotExist)
		if names, err := store.ListObjects(ctx); err != nil || !slices.Equal(names, []string{"a", "b", "c"}) {
			t.Errorf("names=%q error=%v, expected the three objects", names, err)
		}
		if content, err := readWholeObject(ctx, store, "a"); string(content) != "successor" {
			t.Errorf("content=%q error=%v, expected that of the successor", content, err)
		}
	})
}

func TestLateReleaseDoesNotEndTheSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.Directory(t.TempDir())
		lease, leased, err := objectstore.AcquireLease(t.Context(), store, "lease", 5*time.Second)
		testcheck.RequireNoError(t, err)
		defer lease.Release(t.Context())
		// The predecessor was paused between the read and the deletion of its Release.
		testcheck.RequireNoError(t, store.DeleteObject(t.Context(), "lease"))
		time.Sleep(time.Minute)
		testcheck.RequireNoError(t, context.Cause(leased))
		_, _, err = objectstore.AcquireLease(t.Context(), store, "lease", time.Hour)
		checkErrorIs(t, err, objectstore.ErrLeaseHeld)
	})
}
