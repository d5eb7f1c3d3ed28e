package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func (c testCluster) readTimestamps() map[string]client.Timestamp {
	c.t.Helper()
	timestamps := map[string]client.Timestamp{}
	for row, err := range c.DB.Scan(c.t.Context(), client.Span{}, client.ScanOptions{}) {
		testcheck.RequireNoError(c.t, err)
		timestamps[string(row.Key)] = row.CommitTimestamp
	}
	return timestamps
}

func TestCommitTimestampsSurviveTwoResumedRestores(t *testing.T) {
	cluster := startCluster(t, servertest.Options{})
	for key, value := range makeRandomRows(200) {
		_, err := cluster.DB.CommitBatch(t.Context(), client.Put([]byte(key), []byte(value)), client.Add([]byte("counter"), 1).CreateIfAbsent())
		testcheck.RequireNoError(t, err)
	}
	expected := cluster.readTimestamps()
	for generation := range 2 {
		saved := cluster.createBackup(t.TempDir())
		cluster = startCluster(t, servertest.Options{})
		restore := func(ctx context.Context) error { return saved.Restore(ctx, cluster.Cluster) }
		cluster.runUntil("restoring", 1, restore)
		testcheck.RequireNoError(t, restore(t.Context()))
		if !maps.Equal(cluster.readTimestamps(), expected) {
			t.Fatalf("generation=%d has other commit timestamps than the original cluster", generation)
		}
		snapshot, err := cluster.DB.OpenSnapshotAt(expected["counter"])
		testcheck.RequireNoError(t, err)
		if row, err := snapshot.Get(t.Context(), []byte("counter")); !errors.Is(err, client.ErrHistoryExpired) {
			t.Errorf("a read below the restore returned row=%+v error=%v, expected ErrHistoryExpired", row, err)
		}
	}
}

func TestCommitFollowsABackupThatIsAheadOfTheClusterClock(t *testing.T) {
	target, directory, b := startCluster(t, servertest.Options{}), t.TempDir(), makeBlock("", "", true, "a")
	b.SnapshotTimestamp = client.Timestamp(hlc.MakeTimestamp(uint64(time.Now().Add(24*time.Hour).UnixMicro()), hlc.MaxNodeID))
	b.rows[0].CommitTimestamp = b.SnapshotTimestamp
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, firstFile), encodeBlocks(b), 0o600))
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, manifestName), makeManifest(t, b.Identity, 1, bulk.CountRows(b.rows)), 0o600))
	saved, err := Verify(t.Context(), objectstore.Directory(directory), 1, nil)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	target.putRows(map[string]string{"\xff": "new"})
	if timestamps := target.readTimestamps(); timestamps["a"] != b.SnapshotTimestamp || timestamps["\xff"] <= b.SnapshotTimestamp {
		t.Errorf("timestamps=%v, expected one at and one above snapshot_timestamp=%d", timestamps, b.SnapshotTimestamp)
	}
}

func TestResumedVersion1BackupIsRewrittenWithCommitTimestamps(t *testing.T) {
	source, path := startCluster(t, servertest.Options{}), t.TempDir()
	source.putRows(map[string]string{"a": "v"})
	expected, b := source.readTimestamps(), makeBlock("", "", true, "a")
	b.Identity = source.createBackup(t.TempDir()).Identity
	b.FormatVersion = 1
	content := appendFrame(append([]byte(dataFileMagic), 1), codec.Append(nil, b))
	manifest, err := json.Marshal(Manifest{Identity: b.Identity})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(path, manifestName), manifest, 0o600))
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(path, firstFile), content, 0o600))
	target := startCluster(t, servertest.Options{})
	testcheck.RequireNoError(t, source.createBackup(path).Restore(t.Context(), target.Cluster))
	if actual := target.readTimestamps(); !maps.Equal(actual, expected) {
		t.Errorf("timestamps=%v, expected %v", actual, expected)
	}
}
