package continuous

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// hangTimeout only ends a test that hangs.
const hangTimeout = 2 * time.Minute

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%v passed before %s", hangTimeout, description)
		}
	}
}

type testCluster struct {
	*bulk.Cluster
	t      *testing.T
	random *rand.Rand
}

func startCluster(t *testing.T, changeRetention time.Duration) *testCluster {
	t.Helper()
	return connectToCluster(t, servertest.StartCluster(t, servertest.Options{ChangeRetention: changeRetention, ToleratesStalls: true}))
}

func connectToCluster(t *testing.T, nodes *servertest.Cluster) *testCluster {
	t.Helper()
	pool := &adminclient.Pool{}
	t.Cleanup(pool.Close)
	cluster, err := bulk.Connect(t.Context(), bulk.Config{Client: client.Config{Endpoints: nodes.Endpoints, RequestTimeout: hangTimeout}, Pool: pool, Parallelism: 2})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return &testCluster{cluster, t, rand.New(rand.NewPCG(1, 2))}
}

func (c *testCluster) commitBatch(operations ...client.Operation) client.Timestamp {
	c.t.Helper()
	result, err := c.DB.CommitBatch(c.t.Context(), operations...)
	testcheck.RequireNoError(c.t, err)
	return result.CommitTimestamp
}

// commitRandomChanges overwrites, adds to and deletes a few keys of all ranges, and returns the last commit timestamp.
func (c *testCluster) commitRandomChanges(transactionCount int) (timestamp client.Timestamp) {
	c.t.Helper()
	pickKey := func(table string) []byte { return append([]byte{byte(c.random.IntN(32) * 8)}, table...) }
	for range transactionCount {
		timestamp = c.commitBatch(client.Put(pickKey("row"), fmt.Append(nil, c.random.Uint32())), client.Delete(pickKey("row")), client.Put(pickKey("empty"), nil),
			client.Add(pickKey("balance"), 5).CreateIfAbsent(), client.Add(pickKey("balance"), -5).CreateIfAbsent().AllowNegative())
	}
	return timestamp
}

func (c *testCluster) readTimestamp() client.Timestamp {
	c.t.Helper()
	now, err := backup.ChooseTimestamp(c.t.Context(), c.Cluster, 0)
	testcheck.RequireNoError(c.t, err)
	return now
}

// readRows returns each key's value and commit timestamp.
func (c *testCluster) readRows(at client.Timestamp) map[string]string {
	c.t.Helper()
	snapshot, err := c.DB.OpenSnapshotAt(at)
	testcheck.RequireNoError(c.t, err)
	rows := map[string]string{}
	for row, err := range snapshot.Scan(c.t.Context(), client.Span{}, client.ScanOptions{}) {
		testcheck.RequireNoError(c.t, err)
		rows[string(row.Key)] = fmt.Sprintf("%s@%d", row.Value, row.CommitTimestamp)
	}
	return rows
}

func (c *testCluster) checkEqualsSource(source *testCluster, at client.Timestamp) {
	c.t.Helper()
	if actual, expected := c.readRows(c.readTimestamp()), source.readRows(at); !maps.Equal(actual, expected) {
		c.t.Errorf("rows=%.2000q, expected those at timestamp=%d: %.2000q", fmt.Sprint(actual), at, fmt.Sprint(expected))
	}
}

func (c *testCluster) readRestoreState() *parakvv1.GetRestoreResponse {
	c.t.Helper()
	state, err := c.GetRestoreState(c.t.Context())
	testcheck.RequireNoError(c.t, err)
	return state
}

func (c *testCluster) readConfiguration() *backup.Configuration {
	c.t.Helper()
	configuration, err := backup.ReadConfiguration(c.t.Context(), c.Cluster)
	testcheck.RequireNoError(c.t, err)
	return configuration
}

func openSource(t *testing.T, store objectstore.Store) *Source {
	t.Helper()
	source, err := OpenSource(t.Context(), store)
	testcheck.RequireNoError(t, err)
	return source
}

func (c *testCluster) restoreUntil(store objectstore.Store, until client.Timestamp) error {
	source, err := OpenSource(c.t.Context(), store)
	if err == nil {
		_, err = source.Restore(c.t.Context(), c.Cluster, RestoreOptions{Until: until})
	}
	return err
}

// job is a long call on its own goroutine, which ends with the test.
type job struct {
	cancel context.CancelFunc
	wait   func() error
}

func startJob(t *testing.T, run func(context.Context) error) job {
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan error, 1)
	go func() { finished <- run(ctx) }()
	j := job{cancel, sync.OnceValue(func() error { return <-finished })}
	t.Cleanup(func() { _ = j.stop() }) // The test has checked the result if it matters.
	return j
}

func (j job) stop() error {
	j.cancel()
	return j.wait()
}

type archiveJob struct {
	job
	t       *testing.T
	summary atomic.Pointer[Summary]
}

func (c *testCluster) startArchive(store objectstore.Store, options ArchiveOptions) *archiveJob {
	a := &archiveJob{t: c.t}
	a.summary.Store(&Summary{})
	options.SegmentInterval, options.OnChange = 20*time.Millisecond, func(summary Summary) { a.summary.Store(&summary) }
	a.job = startJob(c.t, func(ctx context.Context) error { return Archive(ctx, c.Cluster, store, options) })
	return a
}

// waitUntilRestorable returns timestamp.
func (a *archiveJob) waitUntilRestorable(timestamp client.Timestamp) client.Timestamp {
	a.t.Helper()
	waitUntil(a.t, "the timestamp was restorable", func() bool { return a.summary.Load().IsRestorable && a.summary.Load().RecoveryPoint >= timestamp })
	return timestamp
}

// primary is a cluster with rows, and a continuous backup whose first snapshot has them.
type primary struct {
	*testCluster
	store   objectstore.Directory
	archive *archiveJob
}

func startPrimary(t *testing.T, options ArchiveOptions) primary {
	p := primary{testCluster: startCluster(t, time.Hour), store: objectstore.Directory(t.TempDir())}
	p.commitRandomChanges(30)
	p.archive = p.startArchive(p.store, options)
	p.archive.waitUntilRestorable(0)
	return p
}

// commitAndArchive returns the timestamp of the last commit.
func (p primary) commitAndArchive() client.Timestamp {
	return p.archive.waitUntilRestorable(p.commitRandomChanges(30))
}

// hookedStore calls beforePut for each write, also to a substore, and fails that write with its error.
type hookedStore struct {
	objectstore.Store
	beforePut func(ctx context.Context, name string) error
}

func (s hookedStore) PutObject(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	if err := s.beforePut(ctx, name); err != nil {
		return objectstore.Absent, err
	}
	return s.Store.PutObject(ctx, name, content, expected)
}

func (s hookedStore) OpenSubstore(name string) objectstore.Store {
	return hookedStore{s.Store.OpenSubstore(name), s.beforePut}
}
