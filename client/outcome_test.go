package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// commitAPIs write keyA through each API that commits.
var commitAPIs = map[string]func(context.Context, *DB) (CommitResult, error){
	"batch": func(ctx context.Context, db *DB) (CommitResult, error) { return db.Put(ctx, keyA, someValue) },
	"interactive": func(ctx context.Context, db *DB) (CommitResult, error) {
		return db.RunTransaction(ctx, func(txn *Transaction) error { return txn.Put(ctx, keyA, someValue) })
	},
}

// lastingOutage responds to more outcome queries than one commit sends.
var lastingOutage = slices.Repeat([]fakeHandler{responseUnavailable}, 10_000)

func isCommit(request *parakvv1.Request) bool { return isBatch(request) || isCommitStep(request) }

// scriptCommit responds to the first commit with onCommit and the outcome queries
// with onQueries in turn. Everything else succeeds.
func (c *fakeCluster) scriptCommit(onCommit fakeHandler, onQueries ...fakeHandler) {
	c.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		handle := respondWithSuccess
		switch {
		case isCommit(request):
			handle, onCommit = onCommit, respondWithSuccess
		case isOutcomeQuery(request) && len(onQueries) > 0:
			handle, onQueries = onQueries[0], onQueries[1:]
		}
		return handle(node, request)
	})
}

func TestOutstandingCommitIsResolvedThroughAnotherNode(t *testing.T) {
	faults := map[string]fakeHandler{
		"ambiguous":      responseAmbiguous,
		"unknown reason": respondWithError(100),
		"empty response": func(*fakeNode, *parakvv1.Request) *parakvv1.Response { return &parakvv1.Response{} },
		"stopped node":   stopNode,
	}
	for apiName, commit := range commitAPIs {
		for faultName, fault := range faults {
			for _, outcome := range []parakvv1.Outcome{parakvv1.Outcome_OUTCOME_COMMITTED, parakvv1.Outcome_OUTCOME_ABORTED} {
				t.Run(apiName+"/"+faultName+"/"+outcome.String(), func(t *testing.T) {
					cluster := startFakeCluster(t, "a", "b")
					cluster.scriptCommit(fault, respondWithOutcome(outcome))
					result, err := commit(t.Context(), cluster.connect(t, Config{Zone: "a"}))
					testcheck.RequireNoError(t, err)
					requireEqual(t, "commit timestamp", result.CommitTimestamp, fakeCommitTimestamp)

					query := cluster.listRequests(isOutcomeQuery)[0]
					requireEqual(t, "zone of the query", query.node.address.Zone, "b")
					committed := outcome == parakvv1.Outcome_OUTCOME_COMMITTED
					requireEqual(t, "first attempt is the result", bytes.Equal(result.TransactionID, query.GetGetOutcome().TransactionId), committed)
					requireEqual(t, "single attempt", result.AttemptCount == 1, committed)
					requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), result.AttemptCount)
				})
			}
		}
	}
}

func TestRetryOfALostBatchHasThePriorityOfItsFirstAttempt(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.scriptCommit(stopNode, respondWithOutcome(parakvv1.Outcome_OUTCOME_ABORTED))
	start := time.Now()
	testcheck.RequireNoError(t, dropValue(cluster.connect(t, Config{Zone: "a"}).Put(t.Context(), keyA, someValue)))
	priority := cluster.listRequests(isBatch)[1].GetCommitBatch().Options.GetPriority()
	// The fake cluster's clock stands still.
	if offset := time.Duration(int64(priority>>parakvv1.TimestampNodeBits)-fakeClusterMicroseconds) * time.Microsecond; offset.Abs() > time.Since(start) {
		t.Errorf("priority=%d is offset=%v from cluster time, expected the time of the first attempt", priority, offset)
	}
}

func TestCommitToSilentNodeIsResolved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		cluster.scriptCommit(silenceNode)
		result, err := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout}).Put(t.Context(), keyA, someValue)
		testcheck.RequireNoError(t, err)
		query := cluster.listRequests(isOutcomeQuery)[0].GetGetOutcome()
		requireEqual(t, "ID", result.TransactionID.String(), TransactionID(query.TransactionId).String())
	})
}

func TestOutcomeQueryOutlastsOverloadAndOutage(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.scriptCommit(responseAmbiguous, responseOverloaded, responseOverloaded, responseOverloaded, responseOverloaded, responseUnavailable, stopNode)
	result, err := cluster.connect(t, Config{}).Put(t.Context(), keyA, someValue)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 1)
	requireEqual(t, "query count", len(cluster.listRequests(isOutcomeQuery)), 7)
}

func TestUnresolvedCommitIsAmbiguousAndNeverRepeated(t *testing.T) {
	scripts := map[string]func(cluster *fakeCluster, db *DB, cancel func()){
		"cancelled during the commit": func(c *fakeCluster, _ *DB, cancel func()) {
			c.scriptCommit(runAndIgnore(cancel), lastingOutage...)
		},
		"cancelled during the query": func(c *fakeCluster, _ *DB, cancel func()) {
			c.scriptCommit(stopNode, append([]fakeHandler{responseUnavailable, runAndIgnore(cancel)}, lastingOutage...)...)
		},
		"client closed during an outage": func(c *fakeCluster, db *DB, _ func()) {
			c.scriptCommit(runAndIgnore(func() { go db.Close() }), lastingOutage...)
		},
		"outcome expired": func(c *fakeCluster, _ *DB, _ func()) {
			c.scriptCommit(stopNode, respondWithOutcome(parakvv1.Outcome_OUTCOME_EXPIRED))
		},
		"query refused": func(c *fakeCluster, _ *DB, _ func()) {
			refuse := respondWithError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
			c.scriptCommit(stopNode, refuse, refuse)
		},
	}
	for apiName, commit := range commitAPIs {
		for scriptName, script := range scripts {
			runSubtestInVirtualTime(t, apiName+"/"+scriptName, func(t *testing.T) {
				cluster := startFakeCluster(t, "a", "b")
				db := cluster.connect(t, Config{RequestTimeout: unresolvedCommitTimeout, TransactionTimeout: unresolvedCommitTimeout})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				script(cluster, db, cancel)
				_, err := commit(ctx, db)

				requireEqual(t, "record key", string(decodeID(t, requireErrorAs[*AmbiguousCommitError](t, err).ID).RecordKey), "a")
				requireEqual(t, "matches the cancellation", errors.Is(err, context.Canceled), ctx.Err() != nil)
				for _, definite := range []error{ErrUnavailable, ErrInvalidArgument, ErrClosed} {
					requireEqual(t, "matches "+definite.Error(), errors.Is(err, definite), false)
				}
				requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
			})
		}
	}
}

func TestCommitWithoutWritesIsNeverAmbiguous(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster.scriptCommit(runAndIgnore(cancel))
	_, err := cluster.connect(t, Config{}).CommitBatch(ctx, CheckExists(keyA))
	requireErrorIs(t, err, ErrUnavailable)
	requireErrorIs(t, err, context.Canceled)
}

func TestCommitThatWasNeverSentIsDefinite(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	cluster.nodes[0].stop()
	waitUntil(t, "the disconnection", func() bool { return findConnection(db, cluster.nodes[0].address.Address) == nil })
	for _, commit := range commitAPIs {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err := commit(ctx, db)
		cancel()
		requireErrorIs(t, err, ErrUnavailable)
		requireErrorIs(t, err, context.DeadlineExceeded)
	}
}

// createAmbiguousCommit leaves an ambiguous write of keyB in db.
func createAmbiguousCommit(t *testing.T, cluster *fakeCluster, db *DB) TransactionID {
	cluster.scriptCommit(responseAmbiguous, respondWithOutcome(parakvv1.Outcome_OUTCOME_EXPIRED))
	key := bytes.Clone(keyB)
	_, err := db.CommitBatch(t.Context(), CheckAbsent(keyC), Put(key, someValue))
	clear(key)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.received = nil
	return requireErrorAs[*AmbiguousCommitError](t, err).ID
}

func TestReadSettlesAmbiguousWriteOfItsKeysFirst(t *testing.T) {
	runInTransaction := func(ctx context.Context, db *DB, body func(*Transaction) error) error {
		_, err := db.RunTransaction(ctx, body)
		return err
	}
	reads := map[string]func(ctx context.Context, db *DB, key []byte) error{
		"get": func(ctx context.Context, db *DB, key []byte) error { return dropValue(db.Get(ctx, key)) },
		"scan": func(ctx context.Context, db *DB, key []byte) error {
			return dropValue(db.ScanPage(ctx, MakePrefixSpan(key), ScanOptions{}))
		},
		"snapshot": func(ctx context.Context, db *DB, key []byte) error {
			return dropValue(db.OpenSnapshot(ctx, []Span{MakePrefixSpan(key)}))
		},
		"condition": func(ctx context.Context, db *DB, key []byte) error {
			return dropValue(db.CommitBatch(ctx, CheckAbsent(key)))
		},
		"conditional write": func(ctx context.Context, db *DB, key []byte) error {
			return dropValue(db.CommitBatch(ctx, PutIfAbsent(key, someValue)))
		},
		"transaction get": func(ctx context.Context, db *DB, key []byte) error {
			return runInTransaction(ctx, db, func(txn *Transaction) error { return dropValue(txn.GetForUpdate(ctx, key)) })
		},
		"transaction scan": func(ctx context.Context, db *DB, key []byte) error {
			return runInTransaction(ctx, db, func(txn *Transaction) error { return dropValue(txn.scanPage(ctx, MakePrefixSpan(key), ScanOptions{})) })
		},
		"transaction condition": func(ctx context.Context, db *DB, key []byte) error {
			return runInTransaction(ctx, db, func(txn *Transaction) error { return txn.Apply(ctx, CheckAbsent(key)) })
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, "a")
			db := cluster.connect(t, Config{})
			id := createAmbiguousCommit(t, cluster, db)
			testcheck.RequireNoError(t, read(t.Context(), db, keyA))
			testcheck.RequireNoError(t, read(t.Context(), db, keyC))
			requireEqual(t, "query count after reads of other keys", len(cluster.listRequests(isOutcomeQuery)), 0)

			earlierCount := len(cluster.listRequests(isAnyRequest))
			var readers sync.WaitGroup
			for range 20 {
				readers.Go(func() {
					if err := read(t.Context(), db, keyB); err != nil {
						t.Error(err)
					}
				})
			}
			readers.Wait()
			first := cluster.listRequests(isAnyRequest)[earlierCount]
			requireEqual(t, "ID in the first request", TransactionID(first.GetGetOutcome().GetTransactionId()).String(), id.String())
			requireEqual(t, "query count", len(cluster.listRequests(isOutcomeQuery)), 1)
		})
	}
}

func TestReadFailsWhileAmbiguousWriteCannotBeSettled(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	createAmbiguousCommit(t, cluster, db)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster.scriptHandlers(runAndIgnore(cancel))
	requireErrorIs(t, dropValue(db.Get(ctx, keyB)), ErrUnavailable)
	testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyB)))
	requireEqual(t, "query count", len(cluster.listRequests(isOutcomeQuery)), 2)
}

func TestAmbiguousSetForgetsTheOldestPastItsLimits(t *testing.T) {
	var set ambiguousSet
	makeID := func(index int) TransactionID { return binary.AppendUvarint(nil, uint64(index)) }
	set.add(makeID(0), []string{"a", "b", "b"})
	for index := range maxAmbiguousCount {
		set.add(makeID(index+1), []string{"b"})
	}
	requireEqual(t, "writers of a", len(set.findWriters([][]byte{keyA}, nil)), 0)
	requireEqual(t, "writers of b", len(set.findWriters([][]byte{keyB}, nil)), maxAmbiguousCount)

	set.add(makeID(0), []string{string(make([]byte, maxAmbiguousKeyBytes-keyOverheadBytes))})
	requireEqual(t, "count past the byte limit", set.count.Load(), 1)
	set.remove(makeID(0))
	requireEqual(t, "remaining size", set.keyBytes+set.byKey.Len()+len(set.byID)+set.byAge.Len(), 0)
}
