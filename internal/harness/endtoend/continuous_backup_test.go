package endtoend

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

var restoreCount = flag.Int("restore-count", 4, "random instants that TestRestoresFromS3ToRandomInstantsAreExactAfterKills restores")

// daemon is a command that runs until it is stopped.
type daemon struct {
	*exec.Cmd
	outputPath string
}

func startDaemon(t testing.TB, arguments ...string) *daemon {
	executable, err := os.Executable()
	checkNoError(t, err)
	d := &daemon{Cmd: exec.CommandContext(t.Context(), executable, arguments...), outputPath: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(d.outputPath)
	checkNoError(t, err)
	defer output.Close()
	d.Stdout, d.Stderr = output, output
	checkNoError(t, d.Start())
	t.Cleanup(func() {
		_ = d.Wait() // The end of the test has killed it, unless it was waited for.
		if t.Failed() {
			t.Logf("parakv %s: %s", arguments[0], d.readOutput())
		}
	})
	return d
}

func (d *daemon) readOutput() string {
	text, _ := os.ReadFile(d.outputPath) // A failure shows as missing output.
	return string(text)
}

func (d *daemon) killProcess(t testing.TB) {
	checkNoError(t, d.Process.Kill())
	_ = d.Wait() // It reports the signal.
	if d.ProcessState.Exited() {
		t.Fatalf("the command had exited before it was killed: %s", d.readOutput())
	}
}

// requireSuccess waits for the exit.
func (d *daemon) requireSuccess(t testing.TB, expectedOutput string) {
	if err := d.Wait(); err != nil || !strings.Contains(d.readOutput(), expectedOutput) {
		t.Fatalf("error=%v output=%q, expected success with %q", err, d.readOutput(), expectedOutput)
	}
}

// startLedgerLoad returns a function that stops the clients and returns their first error.
func startLedgerLoad(t *testing.T, load *ledgerLoad, db *client.DB) (stop func() error) {
	var clients errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	running, stopLoad := context.WithCancel(ctx)
	for clientIndex := range 4 {
		clients.Go(func() error { return load.runClient(running, ctx, db, clientIndex) })
	}
	t.Cleanup(func() {
		cancel()
		_ = clients.Wait() // The test has checked the result if it matters.
	})
	return func() error {
		stopLoad()
		return clients.Wait()
	}
}

// waitUntilRestorable returns the summary that has reached timestamp.
func waitUntilRestorable(t testing.TB, store objectstore.Store, timestamp client.Timestamp) (summary continuous.Summary) {
	waitUntil(t, "the timestamp was restorable", func() bool {
		source, err := continuous.OpenSource(t.Context(), store)
		if err == nil {
			summary = source.GetSummary()
		}
		return summary.IsRestorable && summary.RecoveryPoint >= timestamp
	})
	return summary
}

// readRowsWithTimestamps reads the present if at is zero.
func readRowsWithTimestamps(t *testing.T, db *client.DB, at client.Timestamp) map[string]string {
	scan := db.Scan
	if at != 0 {
		snapshot, err := db.OpenSnapshotAt(at)
		checkNoError(t, err)
		scan = snapshot.Scan
	}
	rows := map[string]string{}
	for row, err := range scan(newTestContext(t), client.Span{}, client.ScanOptions{}) {
		checkNoError(t, err)
		rows[string(row.Key)] = fmt.Sprintf("%s@%d", row.Value, row.CommitTimestamp)
	}
	return rows
}

// interruptStore fails every request until failureCount have failed. Half of them take effect, and lose their response.
func interruptStore(t *testing.T, server *s3test.Server, failureCount int64) {
	var failedCount atomic.Int64
	server.SetFault(func(_ http.ResponseWriter, request *http.Request, backend http.Handler) {
		if failedCount.Add(1)%2 == 0 {
			backend.ServeHTTP(httptest.NewRecorder(), request)
		}
		panic(http.ErrAbortHandler)
	})
	server.KillBackend()
	waitUntil(t, "the requests had failed", func() bool { return failedCount.Load() >= failureCount/2 })
	server.RestartBackend(t)
	failureCount += failedCount.Load()
	waitUntil(t, "the requests had failed", func() bool { return failedCount.Load() >= failureCount })
	server.SetFault(nil)
}

func TestRestoresFromS3ToRandomInstantsAreExactAfterKills(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	server, source, ctx := s3test.StartServer(t), startTestCluster(t, 3, 0), newTestContext(t)
	db, endpoints := connectToCluster(t, source, 0), formatEndpoints(source.ListNodes()...)
	importLedger(t, source)
	runParakv(t, "settings", "set", "--change-retention=1h", endpoints)
	var load ledgerLoad
	stopLoad := startLedgerLoad(t, &load, db)
	location, store := append(server.WriteCredentialsFile(t), s3test.GetLocation("ledger")), s3test.OpenStore(t, "ledger", server.GetConfig())
	create := slices.Concat([]string{"backup", "--continuous", "--snapshot-interval=8s", "--timeout=3m", endpoints}, location)
	archiveTransfers := func() {
		waitUntilRestorable(t, store, load.waitForTransfers(t, 100).result.CommitTimestamp)
	}
	archiver := startDaemon(t, create...)
	archiveTransfers()
	for index, node := range source.ListNodes()[:2] {
		checkNoError(t, source.Kill(ctx, []localcluster.Node{node}))
		archiveTransfers()
		checkNoError(t, source.Restart(ctx, []localcluster.Node{node}))
		checkNoError(t, source.WaitUntilReady(ctx))
		if index == 0 {
			archiver.killProcess(t)
			archiver = startDaemon(t, create...)
		} else {
			interruptStore(t, server, 4)
		}
		runParakv(t, "delete-span", "--encoding=hex", "--prefix="+fmt.Sprintf("%02x", index)+"74", "--confirm", endpoints)
		archiveTransfers()
	}
	checkNoError(t, stopLoad())
	checkNoError(t, archiver.Process.Signal(syscall.SIGTERM))
	archiver.requireSuccess(t, "Recovery point:")
	summary := runForJSON[continuous.Summary](t, slices.Concat([]string{"backup", "verify"}, location)...)
	for range *restoreCount {
		at := summary.EarliestTimestamp + rand.N(summary.RecoveryPoint-summary.EarliestTimestamp+1)
		t.Run(fmt.Sprint(uint64(at)), func(t *testing.T) {
			target := startTestCluster(t, 3, 0)
			runParakv(t, slices.Concat([]string{"restore", fmt.Sprint("--until=", uint64(at)), formatEndpoints(target.ListNodes()...)}, location)...)
			if restored, expected := readRowsWithTimestamps(t, connectToCluster(t, target, 0), 0), readRowsWithTimestamps(t, db, at); !maps.Equal(restored, expected) {
				t.Errorf("the restored cluster has %d rows, expected exactly the source's %d rows", len(restored), len(expected))
			}
		})
	}
}

// readGauge returns +Inf until the command serves the metric.
func (d *daemon) readGauge(name string) float64 {
	response, err := http.Get(regexp.MustCompile(`http://127\.0\.0\.1:\d+/metrics`).FindString(d.readOutput()))
	if err != nil {
		return math.Inf(1)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // A partial text lacks the metric.
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)\n`).FindSubmatch(text)
	if match == nil {
		return math.Inf(1)
	}
	value, _ := strconv.ParseFloat(string(match[1]), 64)
	return value
}

func TestPromotedStandbyHasWholeTransfersAfterThePrimaryIsKilled(t *testing.T) {
	primary, standby, directory, ctx := startTestCluster(t, 3, 0), startTestCluster(t, 3, 0), filepath.Join(t.TempDir(), "ledger"), newTestContext(t)
	db, expected := connectToCluster(t, primary, 0), importLedger(t, primary)
	primaryEndpoints, standbyEndpoints := formatEndpoints(primary.ListNodes()...), formatEndpoints(standby.ListNodes()...)
	checkRejection(t, "--change-retention", "backup", directory, "--continuous", primaryEndpoints)
	runParakv(t, "settings", "set", "--change-retention=1h", primaryEndpoints)
	var load ledgerLoad
	stopLoad := startLedgerLoad(t, &load, db)
	archiver := startDaemon(t, "backup", directory, "--continuous", "--http-listen=127.0.0.1:0", primaryEndpoints)
	waitUntilRestorable(t, objectstore.Directory(directory), 0)
	follow := []string{"restore", directory, "--follow", "--http-listen=127.0.0.1:0", standbyEndpoints}
	follower := startDaemon(t, follow...)
	alerts, err := os.ReadFile("../../../deploy/backup_alerts.yml")
	checkNoError(t, err)
	for _, name := range regexp.MustCompile(`parakv_\w+`).FindAllString(string(alerts), -1) {
		waitUntil(t, name+" was exported", func() bool {
			return !math.IsInf(min(archiver.readGauge(name), follower.readGauge(name)), 1)
		})
	}
	follower.killProcess(t)
	checkNoError(t, standby.Kill(ctx, standby.ListNodes()))
	checkNoError(t, standby.Restart(ctx, standby.ListNodes()))
	checkNoError(t, standby.WaitUntilReady(ctx))
	follower = startDaemon(t, follow...)
	checkRejection(t, "the cluster is closed", "put", "key", "value", "--timeout=2s", standbyEndpoints)
	checkRejection(t, "pass --confirm", "promote", standbyEndpoints)
	archived := waitUntilRestorable(t, objectstore.Directory(directory), load.waitForTransfers(t, 300).result.CommitTimestamp)
	waitUntil(t, "the follower had resumed", func() bool { return !math.IsInf(follower.readGauge("parakv_standby_lag_seconds"), 1) })

	checkNoError(t, primary.Kill(ctx, primary.ListNodes()))
	promoted := runForJSON[continuous.RestoreResult](t, "promote", "--confirm", standbyEndpoints)
	follower.requireSuccess(t, "The cluster is open")
	// The clients learn the outcomes of their last transfers from the restarted primary.
	checkNoError(t, primary.Restart(ctx, primary.ListNodes()))
	checkNoError(t, stopLoad())
	load.applyTransfers(expected, promoted.RestoredThrough)
	if restored := readAllRows(t, connectToCluster(t, standby, 0)); !maps.Equal(restored, expected) || promoted.RestoredThrough < archived.RecoveryPoint {
		t.Errorf("the standby has %d rows through %d, expected exactly %d rows, through at least %d", len(restored), promoted.RestoredThrough, len(expected), archived.RecoveryPoint)
	}
	runParakv(t, "put", "key", "value", standbyEndpoints)
	position := fmt.Sprint("--after=", uint64(archived.EarliestTimestamp))
	checkRejection(t, fmt.Sprint("restored_through=", uint64(promoted.RestoredThrough)), "changes", position, standbyEndpoints)
	listTransactions := func(arguments ...string) []string {
		output := runParakv(t, append(arguments, position, fmt.Sprint("--until=", uint64(promoted.RestoredThrough)), "--encoding=hex")...)
		return slices.DeleteFunc(strings.Fields(output), func(line string) bool { return strings.Contains(line, "resolved_timestamp") })
	}
	if stored, fed := listTransactions("backup", "changes", directory), listTransactions("changes", primaryEndpoints); len(stored) == 0 || !slices.Equal(stored, fed) {
		t.Errorf("the backup has %d transactions, expected the %d of the feed", len(stored), len(fed))
	}
}

func TestSignalBeforeAContinuousBackupOrAFollowerHasStartedIsASuccess(t *testing.T) {
	primary := startTestCluster(t, 3, 0)
	endpoints := formatEndpoints(primary.ListNodes()...)
	runParakv(t, "settings", "set", "--change-retention=1h", endpoints)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for _, arguments := range [][]string{{"backup", "--continuous"}, {"restore", "--follow"}} {
		isWaiting := make(chan struct{}, 1)
		silentStore := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			select {
			case isWaiting <- struct{}{}:
			default:
			}
			<-request.Context().Done()
		}))
		t.Cleanup(silentStore.Close)
		process := startDaemon(t, append(arguments, "s3://bucket/ledger", "--s3-endpoint="+silentStore.URL, endpoints)...)
		waitUntil(t, "the command waited for the store", func() bool { return len(isWaiting) > 0 })
		checkNoError(t, process.Process.Signal(syscall.SIGTERM))
		process.requireSuccess(t, "Stopped before")
	}
}
