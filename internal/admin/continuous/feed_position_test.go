package continuous

import (
	"errors"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// collectPositions returns what a consumer may store: the timestamps of a snapshot, of commits and of progress events, all above minPosition.
func (c *testCluster) collectPositions(minPosition client.Timestamp) []client.Timestamp {
	c.t.Helper()
	waitUntil(c.t, "the cluster time passed minPosition", func() bool { return c.readTimestamp() > minPosition })
	positions := []client.Timestamp{c.readTimestamp()}
	last := c.commitRandomChanges(10)
	for event, err := range c.DB.ReadChanges(c.t.Context(), client.ChangeOptions{After: positions[0]}) {
		testcheck.RequireNoError(c.t, err)
		positions = append(positions, event.Timestamp)
		if event.Timestamp > last {
			break
		}
	}
	return positions
}

// resumeFeed returns the error of a feed from position through a later commit.
func (c *testCluster) resumeFeed(position client.Timestamp) error {
	c.t.Helper()
	waitUntil(c.t, "the cluster time passed the position", func() bool { return c.readTimestamp() > position })
	for _, err := range c.DB.ReadChanges(c.t.Context(), client.ChangeOptions{After: position, Until: c.commitRandomChanges(1)}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPositionsAreExclusive requires that issuer accepts its own positions, and that other, which they would skip a commit of, refuses them.
func checkPositionsAreExclusive(t *testing.T, issuer, other *testCluster) {
	t.Helper()
	skipped := other.commitRandomChanges(1)
	for _, position := range issuer.collectPositions(skipped) {
		testcheck.RequireNoError(t, issuer.resumeFeed(position))
		if err := other.resumeFeed(position); !errors.Is(err, client.ErrHistoryExpired) {
			t.Fatalf("position=%d of another cluster follows commit_timestamp=%d: error=%v, expected ErrHistoryExpired", position, skipped, err)
		}
	}
}

func TestRestoredClusterRefusesALaterPositionOfItsSource(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, p.commitAndArchive()))
	checkPositionsAreExclusive(t, p.testCluster, target)
	checkPositionsAreExclusive(t, target, p.testCluster)

	instant, err := client.MakeTimestamp(target.readTimestamp().ToTime())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, target.resumeFeed(instant))
}

func TestSuccessorsOfARestoredClusterRefuseItsPositions(t *testing.T) {
	p, restored := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	testcheck.RequireNoError(t, restored.restoreUntil(p.store, p.commitAndArchive()))

	store, standby := objectstore.Directory(t.TempDir()), startCluster(t, 0)
	restored.startArchive(store, ArchiveOptions{}).waitUntilRestorable(restored.commitRandomChanges(5))
	standby.loadStandby(store)
	_, err := standby.promote(store)
	testcheck.RequireNoError(t, err)
	checkPositionsAreExclusive(t, restored, standby)
	checkPositionsAreExclusive(t, p.testCluster, standby)

	// A time has no node bits, so only the ID of this backup has those of its source.
	instant, err := client.MakeTimestamp(restored.readTimestamp().ToTime().Add(-time.Microsecond))
	testcheck.RequireNoError(t, err)
	created, err := backup.Create(t.Context(), restored.Cluster, objectstore.Directory(t.TempDir()), backup.CreateOptions{Timestamp: instant})
	testcheck.RequireNoError(t, err)
	const nodeMask, nodeCount = 4095, 3
	if distance := int(created.BackupID&nodeMask) - int(restored.readTimestamp()&nodeMask); max(distance, -distance) >= nodeCount {
		t.Errorf("backup_id=%v differs by %d from the node bits of its source, expected less than node_count=%d", created.BackupID, distance, nodeCount)
	}
}

func TestRestoredClusterRefusesALaterSnapshotOfItsSource(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	testcheck.RequireNoError(t, target.restoreUntil(p.store, p.commitAndArchive()))
	timestamp := p.collectPositions(target.readTimestamp())[0]
	waitUntil(t, "the target's cluster time passed the snapshot", func() bool { return target.readTimestamp() > timestamp })
	snapshot, err := target.DB.OpenSnapshotAt(timestamp)
	testcheck.RequireNoError(t, err)
	if _, err := snapshot.Get(t.Context(), []byte("key")); !errors.Is(err, client.ErrHistoryExpired) {
		t.Errorf("read_timestamp=%d of the source: error=%v, expected ErrHistoryExpired", timestamp, err)
	}
}

func TestBackupRefusesThePositionsOfARestoredCluster(t *testing.T) {
	p, target := startPrimary(t, ArchiveOptions{}), startCluster(t, 0)
	at := p.commitAndArchive()
	testcheck.RequireNoError(t, target.restoreUntil(p.store, at))
	foreign := target.collectPositions(at)
	own := p.collectPositions(foreign[len(foreign)-1])
	p.commitAndArchive()
	source := openSource(t, p.store)
	for _, position := range append(own, at, at-1, foreign[0]|4095) {
		testcheck.RequireNoError(t, source.CheckPositionOrigin(t.Context(), position))
	}
	for _, position := range foreign {
		testcheck.CheckErrorText(t, source.CheckPositionOrigin(t.Context(), position), "was not issued by the backup's cluster_id=")
	}
	// A commit is a valid position whatever its node bits are.
	source.manifest.RecoveryPoint = source.manifest.RecoveryPoint&^4095 - 2048
	source.manifest.Snapshots[0].Timestamp |= 4095
	testcheck.RequireNoError(t, source.CheckPositionOrigin(t.Context(), at))
}
