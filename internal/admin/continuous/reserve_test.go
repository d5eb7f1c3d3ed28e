package continuous

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// limitedStore refuses a write that would take the files below root above capacityBytes.
type limitedStore struct {
	objectstore.Store
	root          string
	capacityBytes int64
}

func countFileBytes(root string) (byteCount int64) {
	_ = filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			// A file that was deleted meanwhile takes no space.
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

func (s limitedStore) PutObject(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	if countFileBytes(s.root)+int64(len(content)) > s.capacityBytes {
		return expected, syscall.ENOSPC
	}
	return s.Store.PutObject(ctx, name, content, expected)
}

func (s limitedStore) OpenSubstore(name string) objectstore.Store {
	s.Store = s.Store.OpenSubstore(name)
	return s
}

func TestShorterRetentionPrunesAFullLocation(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{SnapshotInterval: 100 * time.Millisecond})
	value := make([]byte, 512<<10)
	for index := range value {
		value[index] = byte(p.random.Uint32())
	}
	p.commitBatch(client.Put([]byte("large"), value))
	// The segment with that value is then before a complete snapshot, which is below the recovery point.
	deletedAt := p.commitBatch(client.Delete([]byte("large")))
	waitUntil(t, "a later snapshot was complete", func() bool { return p.archive.summary.Load().GetLastSnapshotTimestamp() > deletedAt })
	p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())

	full := limitedStore{p.store, string(p.store), countFileBytes(string(p.store))}
	if err := p.startArchive(full, ArchiveOptions{}).wait(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error=%v, expected ENOSPC", err)
	}
	at := p.commitRandomChanges(10)
	p.archive = p.startArchive(full, ArchiveOptions{Retention: time.Microsecond})
	go func() {
		for p.archive.summary.Load().RecoveryPoint < at && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		p.archive.cancel()
	}()
	testcheck.RequireNoError(t, p.archive.wait())
	target := startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	target.checkEqualsSource(p.testCluster, at)
}
