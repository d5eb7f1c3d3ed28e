package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func connectToCluster(t *testing.T, cluster *servertest.Cluster, config Config) *DB {
	config.Endpoints = cluster.Endpoints
	config.RequestTimeout, config.TransactionTimeout, config.IdleTimeout = testTimeout, testTimeout, testTimeout
	db, err := Connect(t.Context(), config)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

// makeSpreadKey returns keys that ascend with index and lie in different ranges.
func makeSpreadKey(index int, suffix string) []byte {
	return append([]byte{byte(index * 25)}, suffix...)
}

// joinValues returns the values of rows, separated by spaces.
func joinValues(t *testing.T, rows iter.Seq2[Row, error]) string {
	var values []string
	for row, err := range rows {
		testcheck.RequireNoError(t, err)
		values = append(values, string(row.Value))
	}
	return strings.Join(values, " ")
}

func TestBatchAppliesAllOrNothing(t *testing.T) {
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{}), t.Context()
	number, text, absent, marker := makeSpreadKey(1, "n"), makeSpreadKey(4, "t"), makeSpreadKey(7, "a"), makeSpreadKey(9, "m")
	result, err := db.CommitBatch(ctx, Add(number, 10).CreateIfAbsent(), Put(text, someValue), CheckAbsent(absent), Add(number, -3))
	testcheck.RequireNoError(t, err)

	for _, test := range []struct {
		operation    Operation
		failure      ConditionFailure
		currentValue string
	}{
		{PutIfAbsent(text, nil), FailureKeyExists, "value"},
		{CheckAbsent(text), FailureKeyExists, "value"},
		{CheckExists(absent), FailureKeyAbsent, ""},
		{CheckValue(text, []byte("other")), FailureValueMismatch, "value"},
		{Add(absent, 1), FailureKeyAbsent, ""},
		{Add(text, 1), FailureNotAnInteger, "value"},
		{Add(number, -8), FailureBelowMinimum, "7"},
		{Add(number, -1).WithMinimum(7), FailureBelowMinimum, "7"},
		{Add(number, 1<<63-1), FailureOverflow, "7"},
	} {
		failed := requireErrorAs[*ConditionFailedError](t, dropValue(db.CommitBatch(ctx, Put(marker, someValue), test.operation)))
		requireEqual(t, "failure", failed.Failure, test.failure)
		requireEqual(t, "operation index", failed.OperationIndex, 1)
		requireEqual(t, "key", string(failed.Key), string(test.operation.key))
		requireEqual(t, "current value", string(failed.CurrentValue), test.currentValue)
	}
	rows, err := db.GetMany(ctx, marker, number)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "marker exists", rows[0].Exists, false)
	requireEqual(t, "number", string(rows[1].Value), "7")
	requireEqual(t, "row timestamp", rows[1].CommitTimestamp, result.CommitTimestamp)

	outcome, err := db.GetOutcome(ctx, result.TransactionID)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "outcome", outcome, OutcomeResult{OutcomeCommitted, result.CommitTimestamp})
}

func TestTransactionReadsItsWritesAndRollsBack(t *testing.T) {
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{}), t.Context()
	first, second, third := makeSpreadKey(1, "k"), makeSpreadKey(5, "k"), makeSpreadKey(9, "k")
	testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, Put(first, []byte("1")), Put(second, []byte("2")))))
	for _, commits := range []bool{false, true} {
		txn := beginTransaction(t, db)
		requireEqual(t, "values before", joinValues(t, txn.Scan(ctx, Span{}, ScanOptions{})), "1 2")
		testcheck.RequireNoError(t, txn.Add(ctx, first, 10))
		testcheck.RequireNoError(t, txn.Delete(ctx, second))
		testcheck.RequireNoError(t, txn.Put(ctx, third, []byte("3")))
		row, err := txn.Get(ctx, first)
		testcheck.RequireNoError(t, err)
		requireEqual(t, "own add", string(row.Value), "11")
		requireEqual(t, "own writes", joinValues(t, txn.Scan(ctx, Span{}, ScanOptions{Reverse: true})), "3 11")
		if commits {
			testcheck.RequireNoError(t, dropValue(txn.Commit(ctx)))
		}
		txn.Rollback()
	}
	requireEqual(t, "committed values", joinValues(t, db.Scan(ctx, Span{}, ScanOptions{})), "11 3")

	_, err := db.RunTransaction(ctx, func(txn *Transaction) error {
		testcheck.RequireNoError(t, txn.Delete(ctx, third))
		return txn.Add(ctx, first, -12)
	})
	requireEqual(t, "operation index", requireErrorAs[*ConditionFailedError](t, err).OperationIndex, 1)
	requireEqual(t, "values after the failure", joinValues(t, db.Scan(ctx, Span{}, ScanOptions{})), "11 3")
}

func TestScansPageAtOneTimestamp(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	db, ctx := connectToCluster(t, cluster, Config{}), t.Context()
	var operations []Operation
	for index := range 10 {
		operations = append(operations, Put(makeSpreadKey(index, "k"), []byte(strconv.Itoa(index))))
	}
	result, err := db.CommitBatch(ctx, operations...)
	testcheck.RequireNoError(t, err)
	middle := Span{Start: makeSpreadKey(2, "k"), End: makeSpreadKey(8, "k")}
	requireEqual(t, "span", joinValues(t, db.Scan(ctx, middle, ScanOptions{})), "2 3 4 5 6 7")
	requireEqual(t, "reverse limit", joinValues(t, db.Scan(ctx, middle, ScanOptions{Reverse: true, Limit: 4})), "7 6 5 4")

	page, err := db.ScanPage(ctx, Span{}, ScanOptions{Limit: 1})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "page size", len(page.Rows), 1)
	testcheck.RequireNoError(t, dropValue(db.Delete(ctx, makeSpreadKey(9, "k"))))
	other := connectToCluster(t, cluster, Config{})
	resumed := other.Scan(ctx, Span{}, ScanOptions{PageToken: page.NextPageToken})
	requireEqual(t, "resumed scan", joinValues(t, resumed), "1 2 3 4 5 6 7 8 9")

	for timestamp, expected := range map[Timestamp]string{result.CommitTimestamp - 1: "", result.CommitTimestamp: "9"} {
		snapshot, err := other.OpenSnapshotAt(timestamp)
		testcheck.RequireNoError(t, err)
		requireEqual(t, "past value", joinValues(t, snapshot.Scan(ctx, Span{}, ScanOptions{Reverse: true, Limit: 1})), expected)
	}
}

func TestLargestTransactionIsWrittenAndRead(t *testing.T) {
	var config Config
	if testcheck.IsRaceDetectorEnabled {
		// The detector makes an event loop's copy of a scan page outlast the default.
		config.SilenceTimeout = 20 * defaultSilenceTimeout
	}
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), config), t.Context()
	const valueCount = parakvv1.MaxTransactionBytes/parakvv1.MaxValueBytes - 1
	var keys [][]byte
	var operations []Operation
	for index := range valueCount {
		keys = append(keys, []byte{byte(index * 16), 'k'})
		operations = append(operations, Put(keys[index], bytes.Repeat([]byte{byte(index)}, parakvv1.MaxValueBytes)))
	}
	testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, operations...)))
	rows, err := db.GetMany(ctx, keys...)
	testcheck.RequireNoError(t, err)
	snapshot, err := db.OpenSnapshot(ctx, nil)
	testcheck.RequireNoError(t, err)
	for _, scan := range []func(context.Context, Span, ScanOptions) iter.Seq2[Row, error]{db.Scan, snapshot.Scan, beginTransaction(t, db).Scan} {
		for row, err := range scan(ctx, Span{}, ScanOptions{}) {
			testcheck.RequireNoError(t, err)
			rows = append(rows, row)
		}
	}
	requireEqual(t, "row count", len(rows), 4*valueCount)
	for index, row := range rows {
		requireEqual(t, fmt.Sprint("row ", index, " matches"), bytes.Equal(row.Value, operations[index%valueCount].value), true)
	}
}

func TestIncrementsCountOnceWhileNodesRestart(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	ctx := t.Context()
	counters := [][]byte{makeSpreadKey(1, "c"), makeSpreadKey(8, "c")}
	batchDB, interactiveDB := connectToCluster(t, cluster, Config{}), connectToCluster(t, cluster, Config{CommitProtocol: CommitProtocolTwoRound})
	increments := []func() (CommitResult, error){
		func() (CommitResult, error) {
			return batchDB.CommitBatch(ctx, Add(counters[0], 1), Add(counters[1], 1))
		},
		func() (CommitResult, error) {
			return interactiveDB.RunTransaction(ctx, func(txn *Transaction) error {
				row, err := txn.Get(ctx, counters[1])
				if err != nil {
					return err
				}
				count, err := strconv.Atoi(string(row.Value))
				if err != nil {
					return err
				}
				return txn.Apply(ctx, Add(counters[0], 1), Put(counters[1], []byte(strconv.Itoa(count+1))))
			})
		},
	}
	testcheck.RequireNoError(t, dropValue(batchDB.CommitBatch(ctx, Put(counters[0], []byte("0")), Put(counters[1], []byte("0")))))

	var commitCount atomic.Int64
	var finished atomic.Bool
	var workers sync.WaitGroup
	stopWorkers := func() {
		finished.Store(true)
		workers.Wait()
	}
	defer stopWorkers()
	for _, increment := range slices.Repeat(increments, 4) {
		workers.Go(func() {
			for !finished.Load() {
				if _, err := increment(); err != nil {
					t.Error(err)
					return
				}
				commitCount.Add(1)
			}
		})
	}
	waitForCommits := func() {
		target := commitCount.Load() + 50
		waitUntil(t, "more commits", func() bool { return commitCount.Load() >= target || t.Failed() })
	}
	for index := range cluster.Endpoints {
		waitForCommits()
		testcheck.RequireNoError(t, cluster.StopNode(index))
		waitForCommits()
		testcheck.RequireNoError(t, cluster.RestartNode(index))
		testcheck.RequireNoError(t, cluster.WaitUntilReady())
	}
	stopWorkers()
	requireEqual(t, "counters", joinValues(t, batchDB.Scan(ctx, Span{}, ScanOptions{})), fmt.Sprint(commitCount.Load(), commitCount.Load()))
}
