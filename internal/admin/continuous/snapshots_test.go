package continuous

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// startPrimaryWithTwoSnapshots returns the manifest of a stopped backup whose second snapshot is its last, and lacks a file.
func startPrimaryWithTwoSnapshots(t *testing.T) (primary, *manifest, objectstore.Version) {
	p := startPrimary(t, ArchiveOptions{})
	p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	m, version, err := readManifest(t.Context(), p.store)
	testcheck.RequireNoError(t, err)
	m.addSnapshot()
	second := m.getLastSnapshot()
	created, err := backup.Create(t.Context(), p.Cluster, p.store.OpenSubstore(second.getName()), backup.CreateOptions{Timestamp: second.Timestamp})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.Remove(filepath.Join(string(p.store), second.getName(), "rows-000001.data")))
	second.BackupID = created.BackupID
	return p, m, version
}

func TestSnapshotOfACopyIsReplacedIfItLacksFiles(t *testing.T) {
	p, m, version := startPrimaryWithTwoSnapshots(t)
	damaged := m.getLastSnapshot()
	damaged.BackupID = 0
	_, err := writeManifest(t.Context(), p.store, m, version)
	testcheck.RequireNoError(t, err)
	p.archive = p.startArchive(p.store, ArchiveOptions{})
	waitUntil(t, "a second snapshot was complete", func() bool { return p.archive.summary.Load().GetLastSnapshotTimestamp() >= damaged.Timestamp })
	_, err = openSource(t, p.store).Verify(t.Context(), 2, nil)
	testcheck.RequireNoError(t, err)
}

func TestDamagedSnapshotNeitherReplacesNorHidesAnIntactOne(t *testing.T) {
	p, m, version := startPrimaryWithTwoSnapshots(t)
	_, err := writeManifest(t.Context(), p.store, m, version)
	testcheck.RequireNoError(t, err)
	var isNoticed atomic.Bool
	p.OnWarning = func(err error) {
		if strings.Contains(err.Error(), "kept beyond the retention") {
			isNoticed.Store(true)
		}
	}
	p.archive = p.startArchive(p.store, ArchiveOptions{Retention: time.Millisecond})
	waitUntil(t, "the pruning had run", func() bool {
		return isNoticed.Load() || p.archive.summary.Load().EarliestTimestamp > m.Snapshots[0].Timestamp
	})
	at, target := p.commitAndArchive(), startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	target.checkEqualsSource(p.testCluster, at)
}

func TestClockStepPrunesNothingWithinTheRetention(t *testing.T) {
	options := ArchiveOptions{Retention: 30 * time.Minute, SnapshotInterval: 200 * time.Millisecond}
	p := startPrimary(t, options)
	first := p.archive.summary.Load().EarliestTimestamp
	waitForSnapshots := func() {
		t.Helper()
		// A pruning precedes the second of them.
		for range 2 {
			now := p.readTimestamp()
			waitUntil(t, "a snapshot was complete", func() bool { return p.archive.summary.Load().GetLastSnapshotTimestamp() > now })
		}
		if earliest := p.archive.summary.Load().EarliestTimestamp; earliest != first {
			t.Fatalf("earliest_timestamp=%d, expected %d", earliest, first)
		}
	}
	waitForSnapshots()
	p.setClockOffset(time.Hour)
	waitForSnapshots()
	testcheck.RequireNoError(t, p.archive.stop())
	p.setClockOffset(2 * time.Hour)
	p.archive = p.startArchive(p.store, options)
	waitForSnapshots()
}

func TestSnapshotThatKeepsFailingIsReplacedAndReported(t *testing.T) {
	source := startCluster(t, time.Hour)
	source.commitRandomChanges(30)
	var hasFailed, isRepaired atomic.Bool
	archive := source.startArchive(hookedStore{objectstore.Directory(t.TempDir()), func(_ context.Context, name string) error {
		if strings.HasSuffix(name, ".data") && !isRepaired.Load() {
			return errors.New("the object is too large")
		}
		return nil
	}}, ArchiveOptions{Snapshot: backup.CreateOptions{ResumeWindow: time.Second}, OnSnapshotAttempt: hasFailed.Store})
	waitUntil(t, "the failure was reported", hasFailed.Load)
	first := archive.summary.Load().EarliestTimestamp
	waitUntil(t, "the snapshot was replaced", func() bool { return archive.summary.Load().EarliestTimestamp > first })
	isRepaired.Store(true)
	archive.waitUntilRestorable(0)
	waitUntil(t, "the success was reported", func() bool { return !hasFailed.Load() })
}
