package continuous

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// abandonLastNode returns a later position that the feed has served.
func abandonLastNode(t *testing.T, nodes *servertest.Cluster, source *testCluster) (position client.Timestamp) {
	t.Helper()
	request := &parakvv1.AbandonNodeRequest{NodeId: source.Pool.GetStatuses(t.Context(), nodes.Endpoints[2:])[0].GetNodeId()}
	testcheck.RequireNoError(t, nodes.StopNode(2))
	for _, endpoint := range nodes.Endpoints[:2] {
		connection, err := source.Pool.GetConnection(endpoint)
		testcheck.RequireNoError(t, err)
		waitUntil(t, "the node has abandoned its peer", func() bool {
			_, err := parakvv1.NewAdminClient(connection).AbandonNode(t.Context(), request)
			return err == nil
		})
	}
	waitUntil(t, "the feed has served a later position", func() bool {
		position = source.readTimestamp()
		for _, err := range source.DB.ReadChanges(t.Context(), client.ChangeOptions{After: position, Until: position + 1}) {
			if err != nil {
				return false
			}
		}
		return true
	})
	return position
}

func TestBackupThatHasPassedAnAbandonmentEndsAtItsNextStart(t *testing.T) {
	nodes := servertest.StartCluster(t, servertest.Options{ChangeRetention: time.Hour})
	source, store := connectToCluster(t, nodes), objectstore.Directory(t.TempDir())
	archive := source.startArchive(store, ArchiveOptions{})
	archive.waitUntilRestorable(0)
	consistent := archive.waitUntilRestorable(source.commitRandomChanges(1))
	expectedRows := source.readRows(consistent)
	testcheck.RequireNoError(t, archive.stop())
	standby, target := startCluster(t, 0), startCluster(t, 0)
	standby.loadStandby(store)

	// The recovery point passes the abandonment, as with leaseholders of v0.1.1.
	position := abandonLastNode(t, nodes, source)
	m, version, err := readManifest(t.Context(), store)
	testcheck.RequireNoError(t, err)
	m.RecoveryPoint = position
	_, err = writeManifest(t.Context(), store, m, version)
	testcheck.RequireNoError(t, err)

	var violation error
	if err := target.restoreUntil(store, 0); !errors.Is(err, errMixedHistory) {
		violation = fmt.Errorf("error=%w before the backup command has run again, expected errMixedHistory", err)
	}
	testcheck.ExpectFailure(t, "A backup that has passed an abandonment of v0.1.1 shows that only after the upgrade", violation)

	archive = source.startArchive(store, ArchiveOptions{})
	waitUntil(t, "the backup has ended or continued", func() bool {
		return archive.summary.Load().RecoveryPoint > position || openSource(t, store).checkNotEnded(t.Context()) != nil
	})
	testcheck.CheckErrorText(t, openSource(t, store).checkNotEnded(t.Context()), "precedes abandoned_at=")
	if err := archive.stop(); !errors.Is(err, client.ErrHistoryExpired) {
		t.Errorf("error=%v, expected ErrHistoryExpired", err)
	}

	_, promotionErr := standby.promote(store)
	_, followerErr := openSource(t, store).Restore(t.Context(), standby.Cluster, RestoreOptions{Follows: true})
	// This follower had started before the mark.
	_, runningErr := runReplay(t.Context(), standby.Cluster, m.BackupID, func(_ context.Context, r *replay) error {
		r.source = openSource(t, store)
		return nil
	})
	_, verificationErr := openSource(t, store).Verify(t.Context(), 1, nil)
	for name, err := range map[string]error{
		"restore": target.restoreUntil(store, 0), "continued restore": standby.restoreUntil(store, 0), "promotion": promotionErr, "verification": verificationErr,
		"restarted follower": followerErr, "running follower": runningErr, "idle follower": openSource(t, store).checkNotEnded(t.Context()),
	} {
		if !errors.Is(err, errMixedHistory) {
			t.Errorf("%s: error=%v, expected errMixedHistory", name, err)
		}
	}
	for _, restored := range []*testCluster{target, standby} {
		testcheck.RequireNoError(t, restored.restoreUntil(store, consistent))
		if actualRows := restored.readRows(restored.readTimestamp()); !maps.Equal(actualRows, expectedRows) {
			t.Errorf("rows=%v, expected %v", actualRows, expectedRows)
		}
	}
}

func TestBackupThatHasEndedAtAnAbandonmentStaysRestorable(t *testing.T) {
	nodes := servertest.StartCluster(t, servertest.Options{ChangeRetention: time.Hour})
	source, store := connectToCluster(t, nodes), objectstore.Directory(t.TempDir())
	archive := source.startArchive(store, ArchiveOptions{})
	archive.waitUntilRestorable(source.commitRandomChanges(1))
	testcheck.RequireNoError(t, archive.stop())
	abandonLastNode(t, nodes, source)
	if err := source.startArchive(store, ArchiveOptions{}).wait(); !errors.Is(err, client.ErrHistoryExpired) {
		t.Errorf("error=%v, expected ErrHistoryExpired", err)
	}
	testcheck.RequireNoError(t, startCluster(t, 0).restoreUntil(store, 0))
}

func TestOnlyAnAbandonmentThatTheSegmentsMayPassIsMarked(t *testing.T) {
	m := &manifest{Snapshots: []snapshot{{Timestamp: 10}}, RecoveryPoint: 20}
	for _, test := range []struct{ latest, late, expected uint64 }{
		{0, 0, 0}, {5, 0, 0}, {5, 5, 0}, {15, 0, 15}, {15, 5, 15}, {25, 0, 0}, {25, 5, 0}, {25, 15, 15}, {25, 25, 25},
	} {
		actual := m.findPassedAbandonment(&parakvv1.GetRestoreResponse{AbandonmentTimestamp: test.latest, LateAbandonmentTimestamp: test.late})
		if uint64(actual) != test.expected {
			t.Errorf("%+v: abandoned_at=%d", test, actual)
		}
	}
}

func TestRunningBackupChecksForAnAbandonmentAfterAStall(t *testing.T) {
	nodes := servertest.StartCluster(t, servertest.Options{ChangeRetention: time.Hour})
	source, store := connectToCluster(t, nodes), objectstore.Directory(t.TempDir())
	earlier := source.readTimestamp()
	abandonLastNode(t, nodes, source)
	writer, err := startRun(t.Context(), source.Cluster, store, 0, func(*manifest) {})
	testcheck.RequireNoError(t, err)
	start := writer.getManifest()
	position := start.RecoveryPoint
	a := &archiver{cluster: source.Cluster, store: store, writer: writer, segmenter: newSegmenter(start, func(*draft) {})}
	getPosition := func() client.Timestamp {
		a.segmenter.mutex.Lock()
		defer a.segmenter.mutex.Unlock()
		return a.segmenter.next.through
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- a.readFeed(ctx, position) }()
	waitUntil(t, "the feed has advanced", func() bool { return getPosition() > position })

	// The oldest snapshot precedes the abandonment and the position follows it, as after lost commits from clocks that were ahead.
	// The feed stalls meanwhile.
	a.segmenter.mutex.Lock()
	err = writer.editManifest(t.Context(), func(m *manifest) { m.Snapshots[0].Timestamp = earlier })
	time.Sleep(2 * minAbandonmentStall)
	a.segmenter.mutex.Unlock()
	testcheck.RequireNoError(t, err)
	source.commitRandomChanges(1)
	last := source.commitRandomChanges(1)
	waitUntil(t, "the backup has ended or continued", func() bool { return len(result) > 0 || getPosition() >= last })
	cancel()
	if err := <-result; !errors.Is(err, client.ErrHistoryExpired) {
		t.Errorf("error=%v, expected ErrHistoryExpired", err)
	}
}

// The abandonment precedes the snapshot. The finalization has dated it again, and leaseholders of v0.2.0 have let the feed pass that date.
func TestBackupThatPassesOnlyTheDateOfAFinalizationIsNotMarked(t *testing.T) {
	m := &manifest{Snapshots: []snapshot{{Timestamp: 10}}, RecoveryPoint: 20}
	for _, state := range []*parakvv1.GetRestoreResponse{
		{AbandonmentTimestamp: 19, LateAbandonmentTimestamp: 5, OriginalAbandonmentTimestamps: []uint64{5}, ActiveClusterVersion: 2},
		{AbandonmentTimestamp: 19, OriginalAbandonmentTimestamps: []uint64{5}, ActiveClusterVersion: 2},
	} {
		if abandonedAt := m.findPassedAbandonment(state); abandonedAt != 0 {
			t.Errorf("state=%v: the backup is marked with abandoned_at=%d", state, abandonedAt)
		}
	}
}

// The latest time is that of a finalization or of another abandonment, and follows the recovery point.
func TestLaterTimeDoesNotHideAPassedAbandonment(t *testing.T) {
	m := &manifest{Snapshots: []snapshot{{Timestamp: 10}}, RecoveryPoint: 20}
	for _, test := range []struct {
		original []uint64
		expected client.Timestamp
	}{{[]uint64{15}, 15}, {[]uint64{5, 12, 15, 25}, 15}, {[]uint64{5, 25}, 0}, {[]uint64{22}, 0}} {
		actual := m.findPassedAbandonment(&parakvv1.GetRestoreResponse{AbandonmentTimestamp: 25, OriginalAbandonmentTimestamps: test.original})
		if actual != test.expected {
			t.Errorf("original_timestamps=%v: abandoned_at=%d, expected %d", test.original, actual, test.expected)
		}
	}
}
