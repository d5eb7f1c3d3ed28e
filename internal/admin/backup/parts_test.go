package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore/s3test"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func (c testCluster) createPart(ctx context.Context, store objectstore.Store, part Part) (CreateResult, error) {
	return Create(ctx, c.Cluster, store, CreateOptions{FileBytes: 1, Part: part})
}

func (c testCluster) restorePart(ctx context.Context, store objectstore.Store, part Part) (RestoreResult, error) {
	source, err := VerifyPart(ctx, store, part, 2, nil)
	if err != nil {
		return RestoreResult{}, err
	}
	return source.RestorePart(ctx, c.Cluster)
}

func (c testCluster) checkClosed(isExpected bool) {
	c.t.Helper()
	state, err := c.GetRestoreState(c.t.Context())
	testcheck.RequireNoError(c.t, err)
	if isClosed := state.RestoreId != 0; isClosed != isExpected {
		c.t.Fatalf("is_closed=%t, expected %t", isClosed, isExpected)
	}
}

// checkOnlyBackupFiles requires that no lease and no unused file remains.
func checkOnlyBackupFiles(t *testing.T, store objectstore.Store) {
	t.Helper()
	saved, err := Verify(t.Context(), store, 2, nil)
	testcheck.RequireNoError(t, err)
	if names, err := store.ListObjects(t.Context()); err != nil || len(names) != saved.FileCount+2 || !slices.Contains(names, ClockStepsName) {
		t.Errorf("names=%q error=%v, expected file_count=%d, the manifest and the clock steps", names, err, saved.FileCount)
	}
}

// listDataFiles returns sorted names, whose numbers have gaps after an interruption.
func listDataFiles(t *testing.T, store objectstore.Store) []string {
	t.Helper()
	names, err := store.ListObjects(t.Context())
	testcheck.RequireNoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".data") })
}

func runParts(t *testing.T, partCount int, run func(Part) error) {
	t.Helper()
	var group errgroup.Group
	for index := range partCount {
		group.Go(func() error { return run(Part{index + 1, partCount}) })
	}
	testcheck.RequireNoError(t, group.Wait())
}

func TestConcurrentPartsBackUpAndRestoreThroughAFailingS3Server(t *testing.T) {
	server := s3test.StartServer(t)
	var requestCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		switch requestCount.Add(1) % 11 {
		case 3:
			s3test.WriteError(response, http.StatusInternalServerError, "InternalError")
		case 7:
			backend.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			backend.ServeHTTP(response, request)
		}
	})
	// With one range, most parts have nothing to do.
	for _, rangeCount := range []int{1, 60} {
		source, rows := startCluster(t, servertest.Options{RangeCount: rangeCount}), makeRandomRows(3000)
		source.putRows(rows)
		store := s3test.OpenStore(t, fmt.Sprint(rangeCount), server.GetConfig())
		runParts(t, 3, func(part Part) error {
			_, err := source.createPart(t.Context(), store, part)
			return err
		})
		checkOnlyBackupFiles(t, store)
		target := startCluster(t, servertest.Options{})
		runParts(t, 5, func(part Part) error {
			_, err := target.restorePart(t.Context(), store, part)
			return err
		})
		target.checkClosed(false)
		target.checkRows(rows)
	}
}

func TestBackupIsIncompleteUntilItsLastPartHasFinished(t *testing.T) {
	source, rows, store := startCluster(t, servertest.Options{RangeCount: 60}), makeRandomRows(3000), objectstore.Directory(t.TempDir())
	source.putRows(rows)
	for range 2 {
		result, err := source.createPart(t.Context(), store, Part{2, 3})
		if err != nil || result.IsComplete || !slices.Equal(result.UnfinishedParts, []int{1, 3}) {
			t.Fatalf("result=%+v error=%v, expected the unfinished parts 1 and 3", result, err)
		}
	}
	source.putRows(map[string]string{"\x00later": "", "\xfflater": ""})
	source.runUntil("backing up", 300, func(ctx context.Context) error {
		_, err := source.createPart(ctx, store, Part{1, 3})
		return err
	})
	_, err := VerifyPart(t.Context(), store, Part{2, 3}, 2, nil)
	testcheck.CheckErrorText(t, err, "unfinished_parts=[1 3]")
	_, err = source.createPart(t.Context(), store, Part{1, 2})
	testcheck.CheckErrorText(t, err, "part_count=3, but --part=1/2")
	// A command without a part finishes all.
	saved := source.createBackup(string(store))
	checkOnlyBackupFiles(t, store)
	target := startCluster(t, servertest.Options{})
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	target.checkRows(rows)
}

func TestClusterStaysClosedUntilTheLastPartIsRestored(t *testing.T) {
	source, rows, directory := startCluster(t, servertest.Options{}), makeRandomRows(3000), t.TempDir()
	source.putRows(rows)
	source.createBackup(directory)
	target, store := startCluster(t, servertest.Options{}), objectstore.Directory(directory)
	result, err := target.restorePart(t.Context(), store, Part{1, 3})
	if err != nil || !slices.Equal(result.UnfinishedParts, []int{2, 3}) {
		t.Fatalf("result=%+v error=%v, expected the unfinished parts 2 and 3", result, err)
	}
	_, err = target.restorePart(t.Context(), store, Part{2, 2})
	testcheck.CheckErrorText(t, err, "the restore began with part_count=3, not 2")
	target.runUntil("restoring", 100, func(ctx context.Context) error {
		_, err := target.restorePart(ctx, store, Part{3, 3})
		return err
	})
	_, err = target.restorePart(t.Context(), store, Part{3, 3})
	testcheck.RequireNoError(t, err)

	// Part 2 reads only the second file of these, which a faulty copy has replaced by the first.
	first, err := os.ReadFile(filepath.Join(directory, firstFile))
	testcheck.RequireNoError(t, err)
	second, err := os.ReadFile(filepath.Join(directory, secondFile))
	testcheck.RequireNoError(t, err)
	for expected, content := range map[string][]byte{"it has file_number=1, expected 2": first, "it is truncated": second[:len(second)-1]} {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, secondFile), content, 0o600))
		_, err = target.restorePart(t.Context(), store, Part{2, 3})
		testcheck.CheckErrorText(t, err, expected)
	}
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, secondFile), second, 0o600))

	// The finished parts survive a restart of all nodes.
	for index := range target.nodes.Endpoints {
		testcheck.RequireNoError(t, target.nodes.StopNode(index))
	}
	for index := range target.nodes.Endpoints {
		testcheck.RequireNoError(t, target.nodes.RestartNode(index))
	}
	target.checkClosed(true)
	for range 2 {
		result, err = target.restorePart(t.Context(), store, Part{2, 3})
		if err != nil || len(result.UnfinishedParts) > 0 {
			t.Fatalf("result=%+v error=%v, expected an open cluster", result, err)
		}
		target.checkRows(rows)
	}
}

// pausedStore holds the writes of a process from its second data file on, as if the process were stopped.
type pausedStore struct {
	objectstore.Store
	fileCount       atomic.Int64
	paused, resumed chan struct{}
	pausesLease     bool
}

func (s *pausedStore) PutObject(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	isDataFile := parseFileNumber(name) != 0
	if isDataFile && s.fileCount.Add(1) == 2 {
		close(s.paused)
	}
	if s.fileCount.Load() >= 2 && (isDataFile || s.pausesLease) {
		<-s.resumed
	}
	return s.Store.PutObject(ctx, name, content, expected)
}

func TestSecondWriterIsRefusedOrReplacesAPausedOne(t *testing.T) {
	source, rows := startCluster(t, servertest.Options{}), makeRandomRows(3000)
	source.putRows(rows)
	for _, pausesLease := range []bool{false, true} {
		store := objectstore.Directory(t.TempDir())
		paused := &pausedStore{Store: store, paused: make(chan struct{}), resumed: make(chan struct{}), pausesLease: pausesLease}
		var firstWriter sync.WaitGroup
		var firstErr error
		firstWriter.Go(func() { _, firstErr = source.createPart(t.Context(), paused, Part{}) })
		<-paused.paused
		options := CreateOptions{LeaseTimeout: time.Hour}
		if pausesLease {
			options.LeaseTimeout = 100 * time.Millisecond
		}
		_, secondErr := Create(t.Context(), source.Cluster, store, options)
		close(paused.resumed)
		firstWriter.Wait()
		if pausesLease {
			// The first writer may finish before it notices, and then changes nothing.
			if secondErr != nil || (firstErr != nil && !errors.Is(firstErr, objectstore.ErrLeaseLost)) {
				t.Errorf("first_error=%v second_error=%v, expected the second writer to take over", firstErr, secondErr)
			}
		} else if firstErr != nil || !errors.Is(secondErr, objectstore.ErrLeaseHeld) {
			t.Errorf("first_error=%v second_error=%v, expected the second writer to be refused", firstErr, secondErr)
		}
		target := startCluster(t, servertest.Options{})
		_, err := target.restorePart(t.Context(), store, Part{})
		testcheck.RequireNoError(t, err)
		target.checkRows(rows)
	}
}

func TestResumedBackupDropsFilesThatOverlap(t *testing.T) {
	source, rows, directory := startCluster(t, servertest.Options{}), makeRandomRows(3000), t.TempDir()
	source.putRows(rows)
	source.interruptBackup(directory, 1000, smallFiles)
	content, err := os.ReadFile(filepath.Join(directory, listDataFiles(t, objectstore.Directory(directory))[0]))
	testcheck.RequireNoError(t, err)
	setFileNumber(content, 500)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, getDataFileName(500)), content, 0o600))
	if saved := source.createBackup(directory); saved.RowCount != int64(len(rows)) {
		t.Errorf("row_count=%d, expected %d", saved.RowCount, len(rows))
	}
	checkOnlyBackupFiles(t, objectstore.Directory(directory))
}

func TestBackupContinuesAfterS3WasFullOrLostAFile(t *testing.T) {
	server, source, rows := s3test.StartServer(t), startCluster(t, servertest.Options{}), makeRandomRows(3000)
	source.putRows(rows)
	store := s3test.OpenStore(t, "backup", server.GetConfig())
	var fileCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".data") && fileCount.Add(1) > 3 {
			s3test.WriteError(response, http.StatusInsufficientStorage, "StorageFull")
		} else {
			backend.ServeHTTP(response, request)
		}
	})
	_, err := source.createPart(t.Context(), store, Part{})
	testcheck.CheckErrorText(t, err, "the store is full")
	server.SetFault(nil)
	target := startCluster(t, servertest.Options{})
	_, err = target.restorePart(t.Context(), store, Part{})
	testcheck.CheckErrorText(t, err, "the backup is incomplete")
	target.checkClosed(false)

	deletedName := listDataFiles(t, store)[0]
	source.OnProgress = func(progress bulk.Progress) {
		if progress.RowCount == int64(len(rows)) {
			_ = store.DeleteObject(t.Context(), deletedName)
		}
	}
	_, err = source.createPart(t.Context(), store, Part{})
	testcheck.CheckErrorText(t, err, "file="+deletedName+" was deleted during the backup")
	source.OnProgress = nil
	_, err = source.createPart(t.Context(), store, Part{})
	testcheck.RequireNoError(t, err)
	_, err = target.restorePart(t.Context(), store, Part{})
	testcheck.RequireNoError(t, err)
	target.checkRows(rows)
}

func TestBackupAtAnEarlierTimestampRestoresThoseRowsAndTheSettings(t *testing.T) {
	source, rows, store := startCluster(t, servertest.Options{}), makeRandomRows(300), objectstore.Directory(t.TempDir())
	source.putRows(rows)
	rule := client.ExpiryRule{Prefix: []byte("\xff/"), Age: time.Hour}
	testcheck.RequireNoError(t, source.DB.SetExpiryRule(t.Context(), rule))
	// A more recent rule is not known to precede the snapshot.
	time.Sleep(2 * bulk.MaxClockSkew)
	snapshot, err := source.DB.OpenSnapshot(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	source.putRows(map[string]string{"later": "row"})
	hour := uint64(time.Hour.Microseconds())
	settings, err := source.NewPlacement().SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{
		HistoryRetentionMicroseconds: new(2 * hour), OutcomeRetentionMicroseconds: new(3 * hour), ChangeRetentionMicroseconds: new(4 * hour),
		RepairDelayMicroseconds: new(5 * hour), MaxBlockingTimeMicroseconds: new(6 * hour),
	})
	testcheck.RequireNoError(t, err)

	at := snapshot.GetTimestamp()
	distance := client.Timestamp(3*hour) << parakvv1.TimestampNodeBits
	for timestamp, expected := range map[client.Timestamp]string{at + distance: "in the future", at - distance: "exceeds history_retention"} {
		_, err := Create(t.Context(), source.Cluster, store, CreateOptions{Timestamp: timestamp})
		testcheck.CheckErrorText(t, err, expected)
	}
	// The refusals have left the location empty.
	source.interruptBackup(string(store), 1, CreateOptions{Timestamp: at})
	_, err = Create(t.Context(), source.Cluster, store, CreateOptions{Timestamp: at - 1})
	testcheck.CheckErrorText(t, err, "but --at=")
	saved, target := source.createBackup(string(store)), startCluster(t, servertest.Options{})
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	target.checkRows(rows)
	if rules, err := target.DB.ListExpiryRules(t.Context()); err != nil || !reflect.DeepEqual(rules, []client.ExpiryRule{rule}) {
		t.Errorf("rules=%v error=%v, expected %v", rules, err, rule)
	}
	restored, err := target.NewPlacement().GetClusterSettings(t.Context())
	if err != nil || !proto.Equal(restored, settings) {
		t.Errorf("settings=%v error=%v, expected %v", restored, err, settings)
	}
}
