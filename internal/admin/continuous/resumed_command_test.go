package continuous

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func (c *testCluster) requireClosed() {
	c.t.Helper()
	if c.readRestoreState().RestoreId == 0 {
		c.t.Fatal("the cluster is open")
	}
}

// interruptRestore leaves the cluster as a command that is killed after the snapshot.
func (c *testCluster) interruptRestore(store objectstore.Store, options RestoreOptions) {
	_, err := openSource(c.t, store).restoreSnapshot(c.t.Context(), c.Cluster, 0, options)
	testcheck.RequireNoError(c.t, err)
}

func TestFailedPromotionWithoutTheBackupLeavesNoLimit(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	p.commitAndArchive()
	testcheck.RequireNoError(t, standby.openReplay(p.store).startRound(t.Context()))
	at, sourceless := p.commitAndArchive(), standby.openReplay(p.store)
	sourceless.source = nil
	testcheck.CheckErrorText(t, sourceless.runSteps(t.Context(), func(ctx context.Context, r *replay) error { return r.setFinalLimit(ctx, PromoteOptions{}) }), "has only some")
	if limit := standby.openReplay(p.store).row.Limit; limit != 0 {
		t.Errorf("limit=%d, at which a restarted follower would open the cluster", limit)
	}
	restoredThrough, err := standby.promote(p.store)
	if err != nil || restoredThrough < at {
		t.Fatalf("restored_through=%d error=%v, expected at least %d", restoredThrough, err, at)
	}
	standby.checkEqualsSource(p.testCluster, restoredThrough)
}

func TestRepeatedCommandRaisesTheLimitOfAnInterruptedOne(t *testing.T) {
	p, standby, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0), startCluster(t, 0)
	standby.loadStandby(p.store)
	testcheck.RequireNoError(t, standby.openReplay(p.store).setFinalLimit(t.Context(), PromoteOptions{}))
	target.interruptRestore(p.store, RestoreOptions{SkipsSettings: true})
	at := p.commitAndArchive()
	_, err := standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, 0))
	for _, cluster := range []*testCluster{standby, target} {
		cluster.checkEqualsSource(p.testCluster, at)
		if cluster.readConfiguration().Settings.GetChangeRetentionMicroseconds() == 0 {
			t.Error("the cluster lacks the source's settings")
		}
	}
}

func TestOnlyTheSameKindOfCommandOpensAnInterruptedRestore(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	until := p.commitAndArchive()
	p.commitAndArchive()
	target := startCluster(t, 0)
	target.interruptRestore(p.store, RestoreOptions{Until: until})
	checkRefusals := func(expected string) {
		t.Helper()
		testcheck.CheckErrorText(t, target.startFollower(p.store).wait(), "the cluster is no standby")
		testcheck.CheckErrorText(t, target.restoreUntil(p.store, 0), expected)
		_, err := target.promote(p.store)
		testcheck.CheckErrorText(t, err, expected)
		target.requireClosed()
	}
	checkRefusals("excludes the later commits")
	for next := target.openReplay(p.store); next.row.exists(); {
		testcheck.RequireNoError(t, next.runStep(t.Context()))
	}
	checkRefusals("the backup has the later commit_timestamp=")
	testcheck.CheckErrorText(t, target.restoreUntil(p.store, until+1), "instead of until=")
	target.requireClosed()
	testcheck.RequireNoError(t, target.restoreUntil(p.store, until))
	target.checkEqualsSource(p.testCluster, until)
}

func TestPromotionWithoutTheBackupRefusesAnInterruptedRestoreUntil(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	until := p.commitAndArchive()
	target.interruptRestore(p.store, RestoreOptions{Until: until})
	testcheck.CheckErrorText(t, target.startFollower(p.store).wait(), "the cluster is no standby")
	_, err := Promote(t.Context(), target.Cluster, PromoteOptions{})
	testcheck.CheckErrorText(t, err, "unfinished `parakv restore --until")
	target.requireClosed()
	testcheck.RequireNoError(t, target.restoreUntil(p.store, until))
	target.checkEqualsSource(p.testCluster, until)
}

func TestPromotionOfAnOpenClusterComparesItWithTheLocation(t *testing.T) {
	p, other, standby := startPrimary(t, ArchiveOptions{}), startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	_, err := standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	_, err = standby.promote(other.store)
	testcheck.CheckErrorText(t, err, "but the standby follows backup_id=")
	p.commitAndArchive()
	_, err = standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "the backup has the later commit_timestamp=")
}

func TestAbandonmentAfterTheLastRoundIsNoPromotion(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	row := standby.openReplay(p.store).row
	testcheck.RequireNoError(t, standby.AdvanceRestore(t.Context(), &parakvv1.AdvanceRestoreRequest{
		RestoreId: uint64(openSource(t, p.store).manifest.BackupID), RestoredThrough: uint64(row.Position),
	}))
	_, err := AbandonRestore(t.Context(), standby.Cluster)
	testcheck.RequireNoError(t, err)
	_, err = standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "was not promoted")
}

func TestRestoreOfAnAbandonedClusterFailsWithoutTheSettings(t *testing.T) {
	source, target, store := startCluster(t, time.Hour), startCluster(t, 0), objectstore.Directory(t.TempDir())
	source.commitRandomChanges(30)
	_, err := backup.Create(t.Context(), source.Cluster, store, backup.CreateOptions{FileBytes: 1})
	testcheck.RequireNoError(t, err)
	restorePart := func(part backup.Part) error {
		saved, err := backup.VerifyPart(t.Context(), store, part, 2, nil)
		testcheck.RequireNoError(t, err)
		_, err = saved.RestorePart(t.Context(), target.Cluster)
		return err
	}
	testcheck.RequireNoError(t, restorePart(backup.Part{Number: 1, Count: 2}))
	_, err = AbandonRestore(t.Context(), target.Cluster)
	testcheck.RequireNoError(t, err)
	testcheck.CheckErrorText(t, restorePart(backup.Part{Number: 1, Count: 2}), "it lacks key=")

	target = startCluster(t, 0)
	saved, err := backup.Verify(t.Context(), store, 2, nil)
	testcheck.RequireNoError(t, err)
	saved.OnRowsRestored = func(context.Context, *bulk.Cluster) error { return nil }
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	_, err = AbandonRestore(t.Context(), target.Cluster)
	testcheck.RequireNoError(t, err)
	testcheck.CheckErrorText(t, restorePart(backup.Part{}), "with other settings or expiry rules")
}

func TestStandbyReplaysEveryIntactSegmentBeforeADamagedOne(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	p.commitAndArchive()
	p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	source := openSource(t, p.store)
	last, err := source.readSegment(t.Context(), source.manifest.NextSegment-1)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.Truncate(p.getSegmentPath(last.number), 1))
	_, err = standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "is damaged")
	restoredThrough, err := standby.promote(nil)
	if err != nil || restoredThrough != last.after {
		t.Fatalf("restored_through=%d error=%v, expected the start of the damaged segment, %d", restoredThrough, err, last.after)
	}
	standby.checkEqualsSource(p.testCluster, restoredThrough)
}

func TestFollowerReportsTheEndOfItsBackupAndStaysPromotable(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	following, at := standby.startFollower(p.store), p.commitAndArchive()
	_, err := p.NewPlacement().SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(0))})
	testcheck.RequireNoError(t, err)
	if err := p.archive.wait(); !errors.Is(err, client.ErrHistoryExpired) {
		t.Fatalf("error=%v, expected ErrHistoryExpired", err)
	}
	testcheck.CheckErrorText(t, following.wait(), "the backup has ended")
	_, err = standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, at)
}

// readHookStore calls beforeOpen when it opens a substore.
type readHookStore struct {
	objectstore.Store
	beforeOpen func()
}

func (s readHookStore) OpenSubstore(name string) objectstore.Store {
	s.beforeOpen()
	return s.Store.OpenSubstore(name)
}

func TestCommandJoinsAnotherThatChoseAnEarlierSnapshotMeanwhile(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{SnapshotInterval: 200 * time.Millisecond}), startCluster(t, 0)
	at := p.commitAndArchive()
	waitUntil(t, "a later snapshot was complete", func() bool { return p.archive.summary.Load().GetLastSnapshotTimestamp() > at })
	testcheck.RequireNoError(t, p.archive.stop())
	m := openSource(t, p.store).manifest
	closeCluster := sync.OnceFunc(func() {
		if err := target.SetRestore(t.Context(), uint64(m.Snapshots[0].BackupID), true, m.Snapshots[0].Timestamp); err != nil {
			t.Error(err)
		}
	})
	testcheck.RequireNoError(t, target.restoreUntil(readHookStore{p.store, closeCluster}, m.RecoveryPoint))
	target.checkEqualsSource(p.testCluster, at)
}
