package continuous

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func (p primary) getSegmentPath(number uint64) string {
	m := openSource(p.t, p.store).manifest
	return filepath.Join(string(p.store), m.Runs[m.findRunIndex(number)].getName(), getSegmentName(number))
}

// follower is `restore --follow` on its own goroutine.
type follower struct {
	job
	position atomic.Uint64
}

func (c *testCluster) startFollower(store objectstore.Store) *follower {
	f, source := &follower{}, openSource(c.t, store)
	f.job = startJob(c.t, func(ctx context.Context) error {
		_, err := source.Restore(ctx, c.Cluster, RestoreOptions{Follows: true, OnPosition: func(position client.Timestamp) { f.position.Store(uint64(position)) }})
		return err
	})
	return f
}

func (f *follower) waitForPosition(t *testing.T, position client.Timestamp) {
	t.Helper()
	waitUntil(t, "the standby reached the position", func() bool { return f.position.Load() >= uint64(position) })
}

func (c *testCluster) promote(store objectstore.Store) (client.Timestamp, error) {
	var options PromoteOptions
	if store != nil {
		options.OpenStore = func(Origin) (objectstore.Store, error) { return store, nil }
	}
	result, err := Promote(c.t.Context(), c.Cluster, options)
	return result.RestoredThrough, err
}

// loadStandby leaves the cluster at the snapshot, in the replay stage.
func (c *testCluster) loadStandby(store objectstore.Store) {
	_, err := openSource(c.t, store).restoreSnapshot(c.t.Context(), c.Cluster, 0, RestoreOptions{Follows: true})
	testcheck.RequireNoError(c.t, err)
}

// openReplay returns a process that the test runs step by step.
func (c *testCluster) openReplay(store objectstore.Store) *replay {
	source := openSource(c.t, store)
	admitted, err := backup.ConnectAsRestore(c.t.Context(), c.Config, source.manifest.BackupID)
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(func() { admitted.Close() })
	row, err := readProgressRow(c.t.Context(), admitted, source.manifest.BackupID)
	testcheck.RequireNoError(c.t, err)
	return &replay{backupID: source.manifest.BackupID, cluster: admitted, row: row, source: source, tracker: bulk.NewTracker("", 0, nil)}
}

func TestRestoreHasExactlyTheCommitsThroughItsTimestamp(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	at := p.commitRandomChanges(30)
	p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	recoveryPoint := p.archive.summary.Load().RecoveryPoint
	for _, until := range []client.Timestamp{at - 1, at, 0} {
		target := startCluster(t, 0)
		testcheck.CheckErrorText(t, target.restoreUntil(p.store, recoveryPoint+1), "outside the restorable interval")
		testcheck.RequireNoError(t, target.restoreUntil(p.store, until))
		target.checkEqualsSource(p.testCluster, cmp.Or(until, recoveryPoint))
		testcheck.CheckErrorText(t, target.restoreUntil(p.store, until), "has ended")
	}
	testcheck.CheckErrorText(t, p.restoreUntil(p.store, at), "restore into a new cluster")
	occupied := startCluster(t, 0)
	occupied.commitRandomChanges(1)
	testcheck.CheckErrorText(t, occupied.restoreUntil(p.store, at), "needs an empty cluster")
}

func TestLargestTransactionsSpanSeveralRounds(t *testing.T) {
	source, target, store := startCluster(t, time.Hour), startCluster(t, 0), objectstore.Directory(t.TempDir())
	archive := source.startArchive(store, ArchiveOptions{})
	archive.waitUntilRestorable(0)
	var at client.Timestamp
	for transactionIndex := range 4 {
		var operations []client.Operation
		for index := range 15 {
			operations = append(operations, client.Put([]byte{byte(index*16 + transactionIndex%2)}, bytes.Repeat([]byte{byte('a' + transactionIndex)}, parakvv1.MaxValueBytes)))
		}
		at = source.commitBatch(operations...)
	}
	archive.waitUntilRestorable(at)
	testcheck.RequireNoError(t, target.restoreUntil(store, at))
	target.checkEqualsSource(source, at)
}

func TestRestoreHasTheSettingsAndExpiryRulesOfItsTimestamp(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	changeConfiguration := func(change func() error) (client.Timestamp, *backup.Configuration) {
		testcheck.RequireNoError(t, change())
		expected := p.readConfiguration()
		waitUntil(t, "the change was archived", func() bool { return openSource(t, p.store).manifest.Configuration.IsEqual(expected) })
		return p.commitAndArchive(), expected
	}
	expectedByTime := map[client.Timestamp]*backup.Configuration{p.commitAndArchive(): p.readConfiguration()}
	at, expected := changeConfiguration(func() error {
		_, err := p.NewPlacement().SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{RepairDelayMicroseconds: new(uint64(7e8))})
		return errors.Join(err, p.DB.SetExpiryRule(t.Context(), client.ExpiryRule{Prefix: []byte("audit/"), Age: time.Hour}))
	})
	expectedByTime[at] = expected
	testcheck.RequireNoError(t, p.archive.stop())
	at, expected = changeConfiguration(func() error {
		defer func() { p.archive = p.startArchive(p.store, ArchiveOptions{}) }()
		return p.DB.RemoveExpiryRule(t.Context(), []byte("audit/"))
	})
	expectedByTime[at] = expected
	for at, expected := range expectedByTime {
		target := startCluster(t, 0)
		testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
		if actual := target.readConfiguration(); !actual.IsEqual(expected) {
			t.Errorf("timestamp=%d: configuration=%v, expected %v", at, actual, expected)
		}
	}
}

func TestDamagedSegmentIsRefusedAndNoPartialClusterServes(t *testing.T) {
	p, target, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0), startCluster(t, 0)
	p.commitAndArchive()
	at := p.commitAndArchive()
	testcheck.RequireNoError(t, p.archive.stop())
	number, err := openSource(t, p.store).findSegment(t.Context(), at-1, at)
	testcheck.RequireNoError(t, err)
	path := p.getSegmentPath(number)
	original, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	previous, err := os.ReadFile(p.getSegmentPath(number - 1))
	testcheck.RequireNoError(t, err)
	altered := bytes.Clone(original)
	altered[len(altered)/2] ^= 1
	decoded, err := decodeSegment(original)
	testcheck.RequireNoError(t, err)
	shifted, foreign := draft{segmentHeader: decoded.segmentHeader}, draft{segmentHeader: decoded.segmentHeader}
	shifted.after++
	foreign.backupID++
	for _, damage := range []struct {
		content  []byte
		expected string
	}{
		{nil, "lacks the segment file="},
		{original[:len(original)-1], "truncated or altered"},
		{altered, "truncated or altered"},
		{previous, fmt.Sprintf("it is segment=%d", number-1)},
		{foreign.encodeSegment(), "of backup_id=" + foreign.backupID.String()},
		{shifted.encodeSegment(), "must continue timestamp="},
	} {
		testcheck.RequireNoError(t, os.RemoveAll(path))
		if damage.content != nil {
			testcheck.RequireNoError(t, os.WriteFile(path, damage.content, 0o600))
		}
		_, err := openSource(t, p.store).Verify(t.Context(), 2, nil)
		testcheck.CheckErrorText(t, err, damage.expected)
		testcheck.CheckErrorText(t, target.restoreUntil(p.store, at), damage.expected)
		testcheck.CheckErrorText(t, standby.startFollower(p.store).wait(), damage.expected)
		_, err = standby.promote(p.store)
		testcheck.CheckErrorText(t, err, damage.expected)
		if standby.readRestoreState().RestoreId == 0 || target.readRestoreState().RestoreId != 0 || len(target.readRows(target.readTimestamp())) > 0 {
			t.Fatalf("after error=%q, expected a closed standby and an untouched target", damage.expected)
		}
	}
	testcheck.RequireNoError(t, target.restoreUntil(p.store, decoded.after))
	target.checkEqualsSource(p.testCluster, decoded.after)
	restoredThrough, err := standby.promote(nil)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, restoredThrough)
}

func TestStandbyServesAndExpiresNothingUntilItIsPromoted(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	_, err := standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "the cluster is no standby")
	// The rule is the standby's own, so the source keeps these rows.
	testcheck.RequireNoError(t, standby.DB.SetExpiryRule(t.Context(), client.ExpiryRule{Prefix: []byte("audit/"), Age: time.Second}))
	following := standby.startFollower(p.store)
	written := p.commitBatch(client.Put([]byte("audit/1"), []byte("kept")))
	expired, err := client.MakeTimestamp(written.ToTime().Add(2 * time.Second))
	testcheck.RequireNoError(t, err)
	following.waitForPosition(t, expired)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := standby.DB.CommitBatch(ctx, client.Put([]byte("client"), nil)); err == nil {
		t.Error("the standby took a client's write")
	}
	testcheck.CheckErrorText(t, standby.restoreUntil(p.store, 0), "the cluster is a standby")
	testcheck.CheckErrorText(t, standby.restoreUntil(p.store, written), "whose changes the cluster may already have")
	at := p.commitAndArchive()
	restoredThrough, err := standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, following.wait())
	repeated, err := standby.promote(p.store)
	if err != nil || restoredThrough < at || repeated != restoredThrough {
		t.Fatalf("restored_through=%d, then %d with error=%v, expected the same from %d", restoredThrough, repeated, err, at)
	}
	standby.checkEqualsSource(p.testCluster, restoredThrough)
	if commit := standby.commitRandomChanges(1); commit <= restoredThrough {
		t.Errorf("commit_timestamp=%d, expected above restored_through=%d", commit, restoredThrough)
	}
	// The promoted cluster has the feed's setting, so it can be backed up at once.
	standby.startArchive(objectstore.Directory(t.TempDir()), ArchiveOptions{}).waitUntilRestorable(0)
}

func TestPausedProcessRevertsNothing(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	p.commitAndArchive()
	paused := standby.openReplay(p.store)
	testcheck.RequireNoError(t, paused.startRound(t.Context()))
	following := standby.startFollower(p.store)
	following.waitForPosition(t, p.commitAndArchive())
	if err := standby.openReplay(p.store).cluster.ReplaceRows(t.Context(), paused.round.rows, paused.row.makeCondition()); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("error=%v, expected ErrConditionFailed for the rows of an earlier round", err)
	}
	if err := paused.writeRound(t.Context()); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("error=%v, expected ErrConditionFailed for an earlier round", err)
	}
	restoredThrough, err := standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	standby.checkEqualsSource(p.testCluster, restoredThrough)
}

func TestPromotionFinishesTheRoundOfAKilledFollower(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	standby.loadStandby(p.store)
	at := p.commitAndArchive()
	killed := standby.openReplay(p.store)
	testcheck.RequireNoError(t, killed.startRound(t.Context()))
	testcheck.RequireNoError(t, killed.cluster.ReplaceRows(t.Context(), killed.round.rows[:7], killed.row.makeCondition()))
	_, err := standby.promote(objectstore.Directory(t.TempDir()))
	testcheck.CheckErrorText(t, err, "--skip-backup")
	sourceless := standby.openReplay(p.store)
	sourceless.source = nil
	testcheck.CheckErrorText(t, sourceless.runSteps(t.Context(), func(ctx context.Context, r *replay) error { return r.setFinalLimit(ctx, PromoteOptions{}) }), "has only some of the changes")
	if standby.readRestoreState().RestoreId == 0 {
		t.Fatal("the standby is open with a part of a round")
	}
	restoredThrough, err := standby.promote(p.store)
	if err != nil || restoredThrough < at {
		t.Fatalf("restored_through=%d error=%v, expected at least %d", restoredThrough, err, at)
	}
	standby.checkEqualsSource(p.testCluster, restoredThrough)
}

func TestRestoreContinuesAfterEachStep(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	at := p.commitAndArchive()
	source := openSource(t, p.store)
	start := &source.manifest.Snapshots[0]
	rows, err := source.verifySnapshot(t.Context(), start, backup.Part{}, 2, nil)
	testcheck.RequireNoError(t, err)
	rows.OnRowsRestored = func(ctx context.Context, admitted *bulk.Cluster) error {
		return source.createProgressRow(ctx, admitted, makeFirstProgress(start, at, RestoreOptions{}))
	}
	testcheck.RequireNoError(t, rows.Restore(t.Context(), target.Cluster))
	_, err = target.promote(p.store)
	testcheck.CheckErrorText(t, err, "has only a part of the snapshot")
	_, err = source.restoreSnapshot(t.Context(), target.Cluster, start.BackupID, RestoreOptions{})
	testcheck.RequireNoError(t, err)
	for next := target.openReplay(p.store); next.row.exists(); next = target.openReplay(p.store) {
		testcheck.RequireNoError(t, next.runStep(t.Context()))
	}
	if target.readRestoreState().RestoreId == 0 {
		t.Fatal("the cluster is open before the last step")
	}
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	target.checkEqualsSource(p.testCluster, at)
}

func TestPartsLoadTheSnapshotAndTheLastOneReplays(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{Snapshot: backup.CreateOptions{FileBytes: 1}}), startCluster(t, 0)
	at := p.commitAndArchive()
	for number, expectedParts := range [][]int{{2}, nil} {
		result, err := openSource(t, p.store).Restore(t.Context(), target.Cluster, RestoreOptions{Until: at, Part: backup.Part{Number: number + 1, Count: 2}})
		if err != nil || !reflect.DeepEqual(result.UnfinishedParts, expectedParts) {
			t.Fatalf("unfinished_parts=%v error=%v, expected %v", result.UnfinishedParts, err, expectedParts)
		}
	}
	target.checkEqualsSource(p.testCluster, at)
}

func TestStandbyRaisesItsClockAboveEachTarget(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	following := standby.startFollower(p.store)
	following.waitForPosition(t, p.commitAndArchive())
	testcheck.RequireNoError(t, p.archive.stop())
	// The segment comes from a primary whose clock has stepped forward by an hour.
	m, version, err := readManifest(t.Context(), p.store)
	testcheck.RequireNoError(t, err)
	future, err := client.MakeTimestamp(m.RecoveryPoint.ToTime().Add(time.Hour))
	testcheck.RequireNoError(t, err)
	next := newDraft(m.BackupID, m.NextSegment, m.RecoveryPoint)
	next.appendEvent(&client.ChangeEvent{Timestamp: future, Changes: []client.Change{{Key: []byte("future"), Value: []byte("1")}}})
	_, err = p.store.OpenSubstore(m.getLastRun().getName()).PutObject(t.Context(), getSegmentName(next.number), next.encodeSegment(), objectstore.Absent)
	testcheck.RequireNoError(t, err)
	m.NextSegment, m.RecoveryPoint = next.number+1, future
	_, err = writeManifest(t.Context(), p.store, m, version)
	testcheck.RequireNoError(t, err)
	_, err = standby.promote(p.store)
	testcheck.RequireNoError(t, err)
	if row, commit := standby.readRows(standby.readTimestamp())["future"], standby.commitRandomChanges(1); row != fmt.Sprint("1@", uint64(future)) || commit <= future {
		t.Errorf("row=%s commit_timestamp=%d, expected a row at %d and a later commit", row, commit, future)
	}
}

func TestAbandonedStandbyLosesItsProgressRowAndStopsItsFollower(t *testing.T) {
	p, standby := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	following := standby.startFollower(p.store)
	following.waitForPosition(t, p.commitAndArchive())
	id, err := AbandonRestore(t.Context(), standby.Cluster)
	testcheck.RequireNoError(t, err)
	testcheck.CheckErrorText(t, following.wait(), "--abandon")
	_, err = standby.promote(p.store)
	testcheck.CheckErrorText(t, err, "was not promoted")
	if _, exists := standby.readRows(standby.readTimestamp())[string(getProgressKey(id))]; exists {
		t.Error("the progress row remains")
	}
}

func TestChangesOfTheBackupEqualThoseOfTheFeed(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	after, until := p.commitAndArchive(), p.commitRandomChanges(30)
	p.commitAndArchive()
	listTransactions := func(events iter.Seq2[client.ChangeEvent, error]) (transactions []string) {
		for event, err := range events {
			testcheck.RequireNoError(t, err)
			if len(event.Changes) > 0 {
				transactions = append(transactions, fmt.Sprint(event))
			}
		}
		return transactions
	}
	actual := listTransactions(openSource(t, p.store).ReadChanges(t.Context(), after, until))
	if expected := listTransactions(p.DB.ReadChanges(t.Context(), client.ChangeOptions{After: after, Until: until})); len(actual) != 30 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("transactions=%q, expected %q", actual, expected)
	}
}

func TestPartsMustAgreeOnTheirTimestamp(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{Snapshot: backup.CreateOptions{FileBytes: 1}}), startCluster(t, 0)
	at, later := p.commitAndArchive(), p.commitAndArchive()
	restorePart := func(number int, options RestoreOptions) error {
		options.Part = backup.Part{Number: number, Count: 2}
		_, err := openSource(t, p.store).Restore(t.Context(), target.Cluster, options)
		return err
	}
	testcheck.RequireNoError(t, restorePart(1, RestoreOptions{Until: at}))
	for _, options := range []RestoreOptions{{}, {Until: later}, {Follows: true}} {
		if err := restorePart(2, options); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("the restore began with --until=%d", at)) {
			t.Fatalf("options=%+v have error=%v, expected a refusal", options, err)
		}
	}
	testcheck.RequireNoError(t, restorePart(2, RestoreOptions{Until: at}))
	target.checkEqualsSource(p.testCluster, at)
}
