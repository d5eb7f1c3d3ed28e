package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// hangTimeout only ends a test that hangs.
const hangTimeout = 2 * time.Minute

// smallFiles makes a file of each page, so that a small backup has many.
var smallFiles = CreateOptions{FileBytes: 1}

type testCluster struct {
	*bulk.Cluster
	t     *testing.T
	nodes *servertest.Cluster
}

func startCluster(t *testing.T, options servertest.Options) testCluster {
	t.Helper()
	nodes, pool := servertest.StartCluster(t, options), &adminclient.Pool{}
	t.Cleanup(pool.Close)
	cluster, err := bulk.Connect(t.Context(), bulk.Config{
		Client: client.Config{Endpoints: nodes.Endpoints, RequestTimeout: hangTimeout}, Pool: pool, Parallelism: 2,
	})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return testCluster{cluster, t, nodes}
}

func (c testCluster) connectAsRestore(id ID) testCluster {
	c.t.Helper()
	config := c.Config
	config.Client.RestoreID = uint64(id)
	admitted, err := bulk.Connect(c.t.Context(), config)
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(func() { admitted.Close() })
	return testCluster{Cluster: admitted, t: c.t}
}

func makeRandomRows(rowCount int) map[string]string {
	random, rows := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for index := range rowCount {
		rows[string([]byte{byte(random.Uint32())})+fmt.Sprint(index)] = strings.Repeat("v", random.IntN(100))
	}
	return rows
}

func (c testCluster) putRows(rows map[string]string) {
	c.t.Helper()
	var operations []client.Operation
	for key, value := range rows {
		operations = append(operations, client.Put([]byte(key), []byte(value)))
	}
	_, err := c.DB.CommitBatch(c.t.Context(), operations...)
	testcheck.RequireNoError(c.t, err)
}

func (c testCluster) checkRows(expected map[string]string) {
	c.t.Helper()
	actual := map[string]string{}
	for row, err := range c.DB.Scan(c.t.Context(), client.Span{}, client.ScanOptions{}) {
		testcheck.RequireNoError(c.t, err)
		actual[string(row.Key)] = string(row.Value)
	}
	if !maps.Equal(actual, expected) {
		c.t.Errorf("the cluster's %d rows differ from the expected %d", len(actual), len(expected))
	}
}

// runUntil runs a job and cancels it once its stage has passed rowCount rows.
func (c testCluster) runUntil(stage string, rowCount int64, job func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	c.OnProgress = func(progress bulk.Progress) {
		if progress.Stage == stage && progress.RowCount >= rowCount {
			cancel()
		}
	}
	defer func() { c.OnProgress = nil }()
	if err := job(ctx); err == nil {
		c.t.Fatalf("the job finished although it was cancelled in stage=%q", stage)
	}
}

func (c testCluster) createBackup(directory string) *Source {
	c.t.Helper()
	_, err := Create(c.t.Context(), c.Cluster, objectstore.Directory(directory), smallFiles)
	testcheck.RequireNoError(c.t, err)
	source, err := Verify(c.t.Context(), objectstore.Directory(directory), 2, nil)
	testcheck.RequireNoError(c.t, err)
	return source
}

func (c testCluster) interruptBackup(directory string, rowCount int64, options CreateOptions) {
	c.t.Helper()
	c.runUntil("backing up", rowCount, func(ctx context.Context) error {
		_, err := Create(ctx, c.Cluster, objectstore.Directory(directory), options)
		return err
	})
}

// waitUntilExpired returns once a read at timestamp is rejected.
func (c testCluster) waitUntilExpired(timestamp client.Timestamp) {
	c.t.Helper()
	snapshot, err := c.DB.OpenSnapshotAt(timestamp)
	for deadline := time.Now().Add(hangTimeout); err == nil && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		_, err = snapshot.Get(c.t.Context(), []byte("key"))
	}
	if !errors.Is(err, client.ErrHistoryExpired) {
		c.t.Fatalf("read at timestamp=%d: error=%v, expected ErrHistoryExpired", timestamp, err)
	}
}

// waitForCollectionAfter returns once every node has run a garbage collection that
// began at least delay from now.
func (c testCluster) waitForCollectionAfter(delay time.Duration) {
	time.Sleep(delay)
	countCollections := func(endpoint string) uint64 {
		return c.Pool.GetStatuses(c.t.Context(), []string{endpoint})[0].GetEventCounts()[metrics.CollectionFinished.String()]
	}
	var initialCounts []uint64
	for _, endpoint := range c.nodes.Endpoints {
		initialCounts = append(initialCounts, countCollections(endpoint))
	}
	for index, endpoint := range c.nodes.Endpoints {
		// The next collection to finish may have begun earlier.
		for deadline := time.Now().Add(hangTimeout); countCollections(endpoint) < initialCounts[index]+2; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.t.Fatalf("timeout=%s expired before node %d collected garbage", hangTimeout, index)
			}
		}
	}
}

func TestBackupRestoresRowsAtTheSizeLimitsIntoAnotherLayout(t *testing.T) {
	source, rows := startCluster(t, servertest.Options{}), makeRandomRows(3000)
	rows["\x00"], rows[strings.Repeat("\xff", parakvv1.MaxKeyBytes)] = "", strings.Repeat("\x00", parakvv1.MaxValueBytes)
	for index := range 5 {
		rows[fmt.Sprint("large", index)] = strings.Repeat("v", parakvv1.MaxValueBytes)
	}
	source.putRows(rows)
	directory := t.TempDir()
	_, err := Create(t.Context(), source.Cluster, objectstore.Directory(directory), CreateOptions{})
	testcheck.RequireNoError(t, err)
	saved, err := Verify(t.Context(), objectstore.Directory(directory), 2, nil)
	testcheck.RequireNoError(t, err)
	target := startCluster(t, servertest.Options{RangeCount: 200, GroupCount: 200})
	for range 2 {
		testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
		target.checkRows(rows)
	}
}

func TestInterruptedBackupFinishesItsSnapshotBeyondTheHistoryRetention(t *testing.T) {
	const retention = 2 * time.Second
	source, rows, directory := startCluster(t, servertest.Options{HistoryRetention: retention}), makeRandomRows(4000), t.TempDir()
	source.putRows(rows)
	unheld, err := source.DB.OpenSnapshot(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	source.interruptBackup(directory, 1000, smallFiles)
	_, err = Verify(t.Context(), objectstore.Directory(directory), 2, nil)
	testcheck.CheckErrorText(t, err, "the backup is incomplete")

	changed := map[string]string{"new": "row"}
	for key := range rows {
		changed[key] = "changed"
	}
	source.putRows(changed)
	source.waitForCollectionAfter(retention)
	source.waitUntilExpired(unheld.GetTimestamp())
	// A power loss may leave a hole in the numbers, and a disk may damage a file.
	names := listDataFiles(t, objectstore.Directory(directory))
	testcheck.RequireNoError(t, os.Remove(filepath.Join(directory, names[0])))
	testcheck.RequireNoError(t, os.Truncate(filepath.Join(directory, names[1]), 20))
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, names[2]+".1"+objectstore.TemporarySuffix), nil, 0o600))
	kept, err := os.Stat(filepath.Join(directory, names[2]))
	testcheck.RequireNoError(t, err)
	source.interruptBackup(directory, 2500, smallFiles)
	saved := source.createBackup(directory)
	if current, err := os.Stat(filepath.Join(directory, names[2])); err != nil || !os.SameFile(kept, current) {
		t.Errorf("the first whole file was not kept: %v", err)
	}
	checkOnlyBackupFiles(t, objectstore.Directory(directory))
	// The finished backup has released its hold.
	source.waitUntilExpired(saved.SnapshotTimestamp)

	target := startCluster(t, servertest.Options{})
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	target.checkRows(rows)
}

func TestBackupRejectsADirectoryThatItCannotFinish(t *testing.T) {
	source, other := startCluster(t, servertest.Options{HistoryRetention: 2 * time.Second}), startCluster(t, servertest.Options{})
	source.putRows(makeRandomRows(2000))
	checkRejection := func(cluster testCluster, directory, expected string) {
		t.Helper()
		_, err := Create(t.Context(), cluster.Cluster, objectstore.Directory(directory), smallFiles)
		testcheck.CheckErrorText(t, err, expected)
	}
	incomplete, complete, unrelated := t.TempDir(), t.TempDir(), t.TempDir()
	source.interruptBackup(incomplete, 500, CreateOptions{ResumeWindow: time.Second})
	checkRejection(other, incomplete, "holds an incomplete backup of cluster_id=")
	manifest, _, err := readManifest(t.Context(), objectstore.Directory(incomplete))
	testcheck.RequireNoError(t, err)
	source.waitUntilExpired(manifest.SnapshotTimestamp)
	checkRejection(source, incomplete, "start again in an empty location")

	source.createBackup(complete)
	checkRejection(source, complete, "already holds the complete backup")
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(unrelated, "notes"), nil, 0o600))
	checkRejection(source, unrelated, "is not empty")
}

func TestRestoreRejectsAClusterWithRowsAndLeavesItOpen(t *testing.T) {
	source, target, rows := startCluster(t, servertest.Options{}), startCluster(t, servertest.Options{}), makeRandomRows(100)
	empty := source.createBackup(t.TempDir())
	testcheck.RequireNoError(t, empty.Restore(t.Context(), target.Cluster))
	existing := map[string]string{"existing": "row"}
	source.putRows(existing)
	subset := source.createBackup(t.TempDir())
	source.putRows(rows)
	saved := source.createBackup(t.TempDir())
	testcheck.CheckErrorText(t, saved.Restore(t.Context(), source.Cluster), "the backup was taken from this cluster")

	mixed := target.Config
	mixed.Client.Endpoints = []string{target.nodes.Endpoints[0], source.nodes.Endpoints[0]}
	_, err := bulk.Connect(t.Context(), mixed)
	testcheck.CheckErrorText(t, err, "but endpoint="+source.nodes.Endpoints[0]+" is in cluster_id="+saved.ClusterID.String())
	target.ID++
	testcheck.CheckErrorText(t, target.SetRestore(t.Context(), 1, true, 0), "but this is cluster")
	target.ID--

	// Each comparison has one kind of difference, because blocks are compared in parallel.
	const prefix = "nothing was written: the cluster differs from the backup: "
	testcheck.RequireNoError(t, subset.Restore(t.Context(), target.Cluster))
	testcheck.CheckErrorText(t, saved.Restore(t.Context(), target.Cluster), prefix+"it lacks key=")
	testcheck.CheckErrorText(t, empty.Restore(t.Context(), target.Cluster), prefix+"it has the additional key=")
	target.putRows(existing)
	testcheck.CheckErrorText(t, subset.Restore(t.Context(), target.Cluster), prefix+"it has commit_timestamp=")
	target.checkRows(existing)
	target.putRows(map[string]string{"existing": "changed"})
	testcheck.CheckErrorText(t, subset.Restore(t.Context(), target.Cluster), prefix+"it has another value for key=")
}

func TestSupersededRestoreStopsAndReportsAnOpenCluster(t *testing.T) {
	source := startCluster(t, servertest.Options{})
	source.putRows(makeRandomRows(3000))
	saved := source.createBackup(t.TempDir())
	for name, supersede := range map[string]func(*bulk.Cluster) error{
		"finished": func(other *bulk.Cluster) error { return saved.Restore(t.Context(), other) },
		"abandoned": func(other *bulk.Cluster) error {
			_, err := AbandonRestore(t.Context(), other)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := startCluster(t, servertest.Options{})
			other, err := bulk.Connect(t.Context(), target.Config)
			testcheck.RequireNoError(t, err)
			defer other.Close()
			supersedeOnce := sync.OnceValue(func() error { return supersede(other) })
			target.OnProgress = func(bulk.Progress) { _ = supersedeOnce() }
			startedAt := time.Now()
			err = saved.Restore(t.Context(), target.Cluster)
			if elapsed := time.Since(startedAt); !errors.Is(err, errSuperseded) || elapsed > hangTimeout/2 {
				t.Errorf("error=%v after elapsed=%v, expected errSuperseded long before request_timeout=%v", err, elapsed, hangTimeout)
			}
			testcheck.RequireNoError(t, supersedeOnce())
			target.putRows(map[string]string{"open": "true"})
		})
	}
}

func TestInterruptedRestoreKeepsTheClusterClosedUntilItIsFinished(t *testing.T) {
	source, target, rows := startCluster(t, servertest.Options{}), startCluster(t, servertest.Options{}), makeRandomRows(3000)
	source.putRows(rows)
	saved, other := source.createBackup(t.TempDir()), source.createBackup(t.TempDir())
	restore := func(ctx context.Context) error { return saved.Restore(ctx, target.Cluster) }
	for _, stage := range []string{"restoring", "comparing the cluster"} {
		target.runUntil(stage, 1000, restore)
		for _, endpoint := range target.Client.Endpoints {
			connection, err := target.Pool.GetConnection(endpoint)
			testcheck.RequireNoError(t, err)
			_, err = parakvv1.NewKeyValueClient(connection).Scan(t.Context(), &parakvv1.ScanRequest{})
			testcheck.CheckErrorText(t, err, "the cluster is closed until `parakv restore` has finished")
		}
		testcheck.CheckErrorText(t, other.Restore(t.Context(), target.Cluster), "holds an unfinished restore of backup_id="+saved.BackupID.String())
	}
	testcheck.RequireNoError(t, restore(t.Context()))
	target.checkRows(rows)
}

// A node that is cut off from the system group may admit a write after the restore has begun.
func TestRestoreNeitherOverwritesNorAcceptsARowOfAnotherClient(t *testing.T) {
	source := startCluster(t, servertest.Options{})
	source.putRows(map[string]string{"a": "saved"})
	saved := source.createBackup(t.TempDir())
	for key, expected := range map[string]string{"a": "already exists with another value", "b": `it has the additional key="b"`} {
		target := startCluster(t, servertest.Options{})
		admitted := target.connectAsRestore(saved.BackupID)
		writeOnce := sync.OnceFunc(func() { admitted.putRows(map[string]string{key: "other"}) })
		target.OnProgress = func(bulk.Progress) { writeOnce() }
		testcheck.CheckErrorText(t, saved.Restore(t.Context(), target.Cluster), expected)
		err := saved.Restore(t.Context(), target.Cluster)
		testcheck.CheckErrorText(t, err, "the cluster differs from the backup")
		testcheck.CheckErrorText(t, err, "the cluster refuses clients")

		id, err := AbandonRestore(t.Context(), target.Cluster)
		if err != nil || id != saved.BackupID {
			t.Fatalf("abandoned backup_id=%v with error %v, expected %v", id, err, saved.BackupID)
		}
		expectedRows := map[string]string{"a": "saved"}
		expectedRows[key] = "other"
		target.checkRows(expectedRows)
	}
}

func TestResumedRestoreWritesNothingBesideARowOfAnotherClient(t *testing.T) {
	source, target := startCluster(t, servertest.Options{}), startCluster(t, servertest.Options{})
	source.putRows(makeRandomRows(3000))
	saved, foreign := source.createBackup(t.TempDir()), map[string]string{"\xff\xff\xff": "other"}
	testcheck.RequireNoError(t, target.SetRestore(t.Context(), uint64(saved.BackupID), true, 0))
	target.connectAsRestore(saved.BackupID).putRows(foreign)
	target.Parallelism = 1
	testcheck.CheckErrorText(t, saved.Restore(t.Context(), target.Cluster), "it has the additional key=")
	_, err := AbandonRestore(t.Context(), target.Cluster)
	testcheck.RequireNoError(t, err)
	target.checkRows(foreign)
}
