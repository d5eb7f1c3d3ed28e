package continuous

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestChangesAreArchivedWhileTheFirstSnapshotIsIncomplete(t *testing.T) {
	source, target, store := startCluster(t, time.Hour), startCluster(t, 0), objectstore.Directory(t.TempDir())
	source.commitRandomChanges(30)
	released := make(chan struct{})
	archive := source.startArchive(hookedStore{store, func(ctx context.Context, name string) error {
		if strings.HasSuffix(name, ".data") {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return nil
	}}, ArchiveOptions{})
	waitUntil(t, "the backup started", func() bool { return archive.summary.Load().BackupID != 0 })
	at := source.commitRandomChanges(30)
	waitUntil(t, "the changes were archived", func() bool { return archive.summary.Load().RecoveryPoint >= at })
	testcheck.CheckErrorText(t, target.restoreUntil(store, at), "nothing is restorable yet")
	close(released)
	archive.waitUntilRestorable(at)
	testcheck.RequireNoError(t, target.restoreUntil(store, at))
	target.checkEqualsSource(source, at)
}

func TestRecoveryPointDoesNotPassASegmentThatIsNotStored(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	testcheck.RequireNoError(t, p.archive.stop())
	before := openSource(t, p.store).manifest
	laterStored, errFull := make(chan struct{}), errors.New("no space left on device")
	archive := p.startArchive(hookedStore{p.store, func(_ context.Context, name string) error {
		switch name {
		case getSegmentName(before.NextSegment):
			<-laterStored
			return errFull
		case getSegmentName(before.NextSegment + 3):
			close(laterStored)
		}
		return nil
	}}, ArchiveOptions{})
	at := p.commitRandomChanges(30)
	if err := archive.wait(); !errors.Is(err, errFull) {
		t.Fatalf("error=%v, expected that of the store", err)
	}
	if after := openSource(t, p.store).manifest; after.RecoveryPoint != before.RecoveryPoint {
		t.Fatalf("recovery_point=%d, expected %d", after.RecoveryPoint, before.RecoveryPoint)
	}
	p.startArchive(p.store, ArchiveOptions{}).waitUntilRestorable(at)
	target := startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	target.checkEqualsSource(p.testCluster, at)
}

func TestSecondWriterIsRefusedOrReplacesAPausedOne(t *testing.T) {
	source, store := startCluster(t, time.Hour), objectstore.Directory(t.TempDir())
	var isPaused atomic.Bool
	resumed, leaseResumed := make(chan struct{}), make(chan struct{})
	var pausedNames sync.Map
	first := source.startArchive(hookedStore{store, func(_ context.Context, name string) error {
		if isPaused.Load() {
			pausedNames.Store(name, true)
		}
		if isPaused.Load() && name == leaseName {
			<-leaseResumed
		} else if isPaused.Load() && name == manifestName {
			<-resumed
		}
		return nil
	}}, ArchiveOptions{Snapshot: backup.CreateOptions{LeaseTimeout: 50 * time.Millisecond}})
	first.waitUntilRestorable(source.commitRandomChanges(30))
	if err := source.startArchive(store, ArchiveOptions{Snapshot: backup.CreateOptions{LeaseTimeout: hangTimeout}}).wait(); !errors.Is(err, objectstore.ErrLeaseHeld) {
		t.Fatalf("error=%v, expected ErrLeaseHeld", err)
	}
	isPaused.Store(true)
	waitUntil(t, "the first writer paused", func() bool {
		_, isLeasePaused := pausedNames.Load(leaseName)
		_, isManifestPaused := pausedNames.Load(manifestName)
		return isLeasePaused && isManifestPaused
	})
	second := source.startArchive(store, ArchiveOptions{Snapshot: backup.CreateOptions{LeaseTimeout: 50 * time.Millisecond}})
	second.waitUntilRestorable(source.commitRandomChanges(30))
	// The manifest's compare-and-set must stop the first writer, whose lease has not noticed anything.
	close(resumed)
	at := second.waitUntilRestorable(source.commitRandomChanges(30))
	close(leaseResumed)
	if err := first.wait(); !errors.Is(err, objectstore.ErrLeaseLost) {
		t.Errorf("error=%v, expected ErrLeaseLost", err)
	}
	testcheck.RequireNoError(t, second.stop())
	target := startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(store, at))
	target.checkEqualsSource(source, at)
}

func TestGapInTheFeedEndsTheBackupAndKeepsItRestorable(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	at := p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	_, err := p.NewPlacement().SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(0))})
	testcheck.RequireNoError(t, err)
	testcheck.CheckErrorText(t, p.startArchive(p.store, ArchiveOptions{}).wait(), "start a new one in an empty location")
	target := startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	target.checkEqualsSource(p.testCluster, at)
}

func TestUnusableLocationOrClusterIsRefusedWithoutAWrite(t *testing.T) {
	p, withoutFeed := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	occupied, empty := t.TempDir(), objectstore.Directory(t.TempDir())
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(occupied, "notes"), nil, 0o600))
	checkRefusal := func(cluster *testCluster, store objectstore.Store, start client.Timestamp, expected string) {
		t.Helper()
		readOnly := hookedStore{store, func(context.Context, string) error { return errors.New("the refused command has written") }}
		testcheck.CheckErrorText(t, cluster.startArchive(readOnly, ArchiveOptions{Snapshot: backup.CreateOptions{Timestamp: start}}).wait(), expected)
	}
	checkRefusal(withoutFeed, empty, 0, "change_retention=0")
	checkRefusal(withoutFeed, p.store, 0, "the location holds a backup of cluster_id=")
	checkRefusal(p.testCluster, objectstore.Directory(occupied), 0, "the location is not empty")
	checkRefusal(p.testCluster, empty, 1<<20, "history_retention")
}

func TestFullS3StoreAndWrongCredentialsAreNamed(t *testing.T) {
	server, source := s3test.StartServer(t), startCluster(t, time.Hour)
	config := server.GetConfig()
	archive := source.startArchive(s3test.OpenStore(t, "ledger", config), ArchiveOptions{})
	archive.waitUntilRestorable(0)
	at := archive.waitUntilRestorable(source.commitRandomChanges(30))
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if request.Method == http.MethodPut {
			s3test.WriteError(response, http.StatusInsufficientStorage, "XMinioStorageFull")
		} else {
			backend.ServeHTTP(response, request)
		}
	})
	testcheck.CheckErrorText(t, archive.wait(), "the store is full")
	target := startCluster(t, 0)
	wrongConfig := config
	wrongConfig.AccessKeyID = "unknown"
	testcheck.CheckErrorText(t, source.startArchive(s3test.OpenStore(t, "ledger", wrongConfig), ArchiveOptions{}).wait(), "check the credentials")
	testcheck.CheckErrorText(t, target.restoreUntil(s3test.OpenStore(t, "ledger", wrongConfig), at), "check the credentials")
	testcheck.RequireNoError(t, target.restoreUntil(s3test.OpenStore(t, "ledger", config), at))
	target.checkEqualsSource(source, at)
}

func TestPruningKeepsTheRetentionRestorableInADirectoryAndInS3(t *testing.T) {
	for _, kind := range []string{"directory", "s3"} {
		t.Run(kind, func(t *testing.T) {
			var store objectstore.Store = objectstore.Directory(t.TempDir())
			if kind == "s3" {
				store = s3test.OpenStore(t, "ledger", s3test.StartServer(t).GetConfig())
			}
			checkPruning(t, store)
		})
	}
}

func checkPruning(t *testing.T, store objectstore.Store) {
	source, options := startCluster(t, time.Hour), ArchiveOptions{Retention: 600 * time.Millisecond, SnapshotInterval: 200 * time.Millisecond}
	var firstRun run
	for runIndex := range 3 {
		archive := source.startArchive(store, options)
		at := archive.waitUntilRestorable(source.commitRandomChanges(10))
		if runIndex == 0 {
			firstRun = openSource(t, store).manifest.getLastRun()
			_, err := store.OpenSubstore("snapshot-notes").PutObject(t.Context(), "kept", []byte("x"), objectstore.Absent)
			testcheck.RequireNoError(t, err)
		}
		waitUntil(t, "the commits were pruned", func() bool {
			source.commitRandomChanges(1)
			return archive.summary.Load().EarliestTimestamp > at
		})
		testcheck.RequireNoError(t, archive.stop())
	}
	testcheck.RequireNoError(t, deleteUnusedObjects(t.Context(), store))
	pruned := openSource(t, store)
	m := pruned.manifest
	if interval := m.RecoveryPoint.ToTime().Sub(m.Snapshots[0].Timestamp.ToTime()); interval < options.Retention || m.Runs[0] == firstRun {
		t.Errorf("interval=%v runs=%v, expected at least the retention, without the first run", interval, m.Runs)
	}
	names, err := store.ListObjects(t.Context())
	testcheck.RequireNoError(t, err)
	segmentCount, hasForeignObject := 0, false
	for _, name := range names {
		name = strings.TrimSuffix(name, "/")
		if name == manifestName || name == backup.ClockStepsName || name == reserveName {
			continue
		}
		objects, err := store.OpenSubstore(name).ListObjects(t.Context())
		testcheck.RequireNoError(t, err)
		switch {
		case strings.HasPrefix(name, runPrefix):
			segmentCount += len(objects)
		case name == "snapshot-notes":
			hasForeignObject = len(objects) == 1
		case len(objects) > 0 && !slices.ContainsFunc(m.Snapshots, func(s snapshot) bool { return s.getName() == name }):
			t.Errorf("the unlisted %s has objects=%v", name, objects)
		}
	}
	if expected := int(pruned.GetSummary().SegmentCount); segmentCount != expected || !hasForeignObject {
		t.Errorf("segment_count=%d has_foreign_object=%t, expected %d and true", segmentCount, hasForeignObject, expected)
	}
	_, err = pruned.Verify(t.Context(), 2, nil)
	testcheck.RequireNoError(t, err)
	for _, at := range []client.Timestamp{m.Snapshots[0].Timestamp, m.Snapshots[1].Timestamp - 1} {
		target := startCluster(t, 0)
		testcheck.CheckErrorText(t, target.restoreUntil(store, m.Snapshots[0].Timestamp-1), "outside the restorable interval")
		testcheck.RequireNoError(t, target.restoreUntil(store, at))
		target.checkEqualsSource(source, at)
	}
}

func TestSnapshotThatExpiredDuringAnInterruptionIsReplaced(t *testing.T) {
	source, store := startCluster(t, time.Hour), objectstore.Directory(t.TempDir())
	source.commitRandomChanges(30)
	interrupted := source.startArchive(hookedStore{store, func(_ context.Context, name string) error {
		if name == "parakv-backup.json" {
			return errors.New("the snapshot is refused")
		}
		return nil
	}}, ArchiveOptions{})
	waitUntil(t, "a segment was stored", func() bool { return interrupted.summary.Load().SegmentCount > 0 })
	testcheck.RequireNoError(t, interrupted.stop())
	first := interrupted.summary.Load().EarliestTimestamp
	_, err := source.NewPlacement().SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(2_000_000))})
	testcheck.RequireNoError(t, err)
	waitUntil(t, "the snapshot expired", func() bool {
		_, err := backup.ChooseTimestamp(t.Context(), source.Cluster, first)
		return errors.Is(err, client.ErrHistoryExpired)
	})
	archive := source.startArchive(store, ArchiveOptions{})
	archive.waitUntilRestorable(0)
	if summary := archive.summary.Load(); summary.EarliestTimestamp <= first {
		t.Errorf("earliest_timestamp=%d, expected a replacement of %d", summary.EarliestTimestamp, first)
	}
	_, err = openSource(t, store).Verify(t.Context(), 2, nil)
	testcheck.RequireNoError(t, err)
}

func TestSnapshotSucceedsAfterItsRetryDelayHasExceededTheHistoryRetention(t *testing.T) {
	const historyRetention = 2 * time.Second
	source, store := startCluster(t, time.Hour), objectstore.Directory(t.TempDir())
	source.commitRandomChanges(30)
	settings := &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(historyRetention.Microseconds()))}
	_, err := source.NewPlacement().SetClusterSettings(t.Context(), settings)
	testcheck.RequireNoError(t, err)
	// The delay doubles, so it is about as long as the outage at its end.
	outageEnd := time.Now().Add(3 * historyRetention)
	archive := source.startArchive(hookedStore{store, func(_ context.Context, name string) error {
		if name == "parakv-backup.json" && time.Now().Before(outageEnd) {
			return errors.New("the snapshot is refused")
		}
		return nil
	}}, ArchiveOptions{})
	archive.waitUntilRestorable(0)
	_, err = openSource(t, store).Verify(t.Context(), 2, nil)
	testcheck.RequireNoError(t, err)
}
