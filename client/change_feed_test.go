package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// listChanges returns one text such as "a=1 b=deleted" per transaction. It omits the first byte of each key, and cuts values.
func listChanges(ctx context.Context, db *DB, options ChangeOptions, onTransaction func()) (transactions []string, err error) {
	for event, err := range db.ReadChanges(ctx, options) {
		if err != nil {
			return transactions, err
		}
		var changes []string
		for _, change := range event.Changes {
			if change.IsDeleted {
				change.Value = []byte("deleted")
			}
			changes = append(changes, fmt.Sprintf("%s=%.7s", change.Key[1:], change.Value))
		}
		if len(changes) > 0 {
			transactions = append(transactions, strings.Join(changes, " "))
			onTransaction()
		}
	}
	return transactions, nil
}

func TestReadChangesYieldsWholeTransactionsOnceThroughRestarts(t *testing.T) {
	cluster, pool := servertest.StartCluster(t, servertest.Options{}), &adminclient.Pool{}
	defer pool.Close()
	db, ctx := connectToCluster(t, cluster, Config{}), t.Context()
	commit := func(operations ...Operation) Timestamp {
		result, err := db.CommitBatch(ctx, operations...)
		testcheck.RequireNoError(t, err)
		return result.CommitTimestamp
	}
	first, second := makeSpreadKey(1, "a"), makeSpreadKey(9, "b")
	requireErrorIs(t, dropValue(listChanges(ctx, db, ChangeOptions{After: commit(Put(first, []byte("0")))}, nil)), ErrHistoryExpired)
	requireErrorIs(t, dropValue(listChanges(ctx, db, ChangeOptions{}, nil)), ErrInvalidArgument)
	_, err := pool.NewPlacement(cluster.Endpoints).SetClusterSettings(ctx, &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(time.Hour.Microseconds()))})
	testcheck.RequireNoError(t, err)

	// The transactions exceed the buffers of a stream, so each restart interrupts one.
	const transactionCount = 3
	options, large := ChangeOptions{After: commit(Put(first, []byte("10")))}, []byte(strings.Repeat("v", parakvv1.MaxValueBytes))
	var expected []string
	for index := range transactionCount {
		operations := []Operation{Add(first, 1), Delete(second)}
		for part := range 5 {
			operations = append(operations, Put(makeSpreadKey(5, fmt.Sprint(part)), large))
		}
		options.Until = commit(operations...)
		expected = append(expected, fmt.Sprintf("a=%d 0=vvvvvvv 1=vvvvvvv 2=vvvvvvv 3=vvvvvvv 4=vvvvvvv b=deleted", 11+index))
	}
	commit(Add(first, 1))
	actual, err := listChanges(ctx, db, options, func() {
		for index := range cluster.Endpoints {
			testcheck.RequireNoError(t, cluster.StopNode(index))
			testcheck.RequireNoError(t, cluster.RestartNode(index))
		}
	})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "transactions", strings.Join(actual, "; "), strings.Join(expected, "; "))

	options.Spans, options.Until = []Span{MakePrefixSpan(first)}, 0
	cancellable, cancel := context.WithCancel(ctx)
	defer cancel()
	actual, err = listChanges(cancellable, db, options, cancel)
	requireErrorIs(t, err, context.Canceled)
	requireEqual(t, "first transaction", actual[0], "a=11")
}

// The feed must yield the changes that the generated decoder finds, except those of a transaction whose rest is announced.
func FuzzChangeFeedResponse(f *testing.F) {
	changes := []*parakvv1.Change{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b"), IsDeleted: true}}
	for _, isPartial := range []bool{false, true} {
		response := &parakvv1.ReadChangesResponse{ResolvedTimestamp: 20, Transactions: []*parakvv1.CommittedTransaction{
			{CommitTimestamp: 15, Changes: changes}, {CommitTimestamp: 20, Changes: changes, IsPartial: isPartial},
		}}
		encoded, err := response.MarshalVT()
		testcheck.RequireNoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var response parakvv1.ReadChangesResponse
		var batch changeBatch
		if batch.decodeResponse(encoded) != nil || proto.Unmarshal(encoded, &response) != nil {
			return
		}
		var actual, expected, partial []string
		feed := &changeFeed{yield: func(event ChangeEvent, _ error) bool {
			for _, change := range event.Changes {
				actual = append(actual, fmt.Sprintf("%d %q %q %t", event.Timestamp, change.Key, change.Value, change.IsDeleted))
				_ = append(change.Key, "overwrite"...)
			}
			return true
		}}
		feed.yieldBatch(&batch)
		for _, transaction := range response.Transactions {
			for _, change := range transaction.Changes {
				partial = append(partial, fmt.Sprintf("%q %q %t", change.Key, change.Value, change.IsDeleted))
			}
			for ; !transaction.IsPartial && len(partial) > 0; partial = partial[1:] {
				expected = append(expected, fmt.Sprintf("%d %s", transaction.CommitTimestamp, partial[0]))
			}
		}
		if !slices.Equal(actual, expected) || feed.options.After < Timestamp(response.ResolvedTimestamp) {
			t.Fatalf("changes=%q and position=%d, expected %q from response=%v", actual, feed.options.After, expected, &response)
		}
	})
}
