package client

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// commitUntilBalancesAreKnown repeats commit, because a stall of the machine leaves a balance unknown.
func commitUntilBalancesAreKnown(t *testing.T, commit func() (CommitResult, error), expected ...Balance) {
	t.Helper()
	const maxAttemptCount = 20
	for range maxAttemptCount {
		result, err := commit()
		testcheck.RequireNoError(t, err)
		if slices.ContainsFunc(result.Balances, func(balance Balance) bool { return !balance.IsKnown }) {
			continue
		}
		if !slices.Equal(result.Balances, expected) {
			t.Fatalf("balances=%+v, expected %+v", result.Balances, expected)
		}
		return
	}
	t.Fatalf("a balance was unknown in attempt_count=%d commits", maxAttemptCount)
}

func TestCommitsReturnBalancesAndDuplicatesTheirTimestamp(t *testing.T) {
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{}), t.Context()
	source, target, request := makeSpreadKey(1, "s"), makeSpreadKey(5, "t"), makeSpreadKey(9, "r")
	resetBalances := func() {
		testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, Put(source, []byte("100")), Delete(target))))
	}
	original, err := db.CommitBatch(ctx, PutIfAbsent(request, someValue))
	testcheck.RequireNoError(t, err)
	commitUntilBalancesAreKnown(t, func() (CommitResult, error) {
		resetBalances()
		return db.CommitBatch(ctx, CheckExists(request), Add(source, -30).WithResult(), Add(target, 30).CreateIfAbsent().WithResult())
	}, Balance{1, 70, nil, true}, Balance{2, 30, nil, true})
	commitUntilBalancesAreKnown(t, func() (CommitResult, error) {
		resetBalances()
		return db.RunTransaction(ctx, func(txn *Transaction) error {
			return errors.Join(txn.Add(ctx, source, -5), txn.Apply(ctx, CheckExists(request), Add(source, -1).WithResult()))
		})
	}, Balance{2, 94, nil, true})

	failed := requireErrorAs[*ConditionFailedError](t, dropValue(db.CommitBatch(ctx, PutIfAbsent(request, someValue))))
	requireEqual(t, "commit timestamp", failed.CommitTimestamp, original.CommitTimestamp)
	requireErrorIs(t, dropValue(db.CommitBatch(ctx, Put(source, someValue).WithResult())), ErrInvalidArgument)
}

func TestBalancesAreKnownOnlyIfTheResponseHasThem(t *testing.T) {
	operations := []Operation{Add(someValue, 1).WithResult(), Add(someValue, 1), Add(someValue, 1).WithResult()}
	response := &parakvv1.CommitResponse{Balances: []*parakvv1.ReturnedBalance{{OperationIndex: 10}, {OperationIndex: 12, Value: "-7"}}}
	for response, expected := range map[*parakvv1.CommitResponse][]Balance{
		nil:      {{10, 0, nil, false}, {12, 0, nil, false}},
		response: {{10, 0, nil, false}, {12, -7, nil, true}},
	} {
		if balances := fillBalances(appendUnknownBalances(nil, operations, 10), response); !slices.Equal(balances, expected) {
			t.Errorf("response=%v has balances=%+v, expected %+v", response, balances, expected)
		}
	}
}

func TestMakeTimestampCoversItsWholeMicrosecond(t *testing.T) {
	instant := time.Date(2030, 1, 1, 12, 0, 0, 1500, time.UTC)
	timestamp, err := MakeTimestamp(instant)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "time", timestamp.ToTime().UTC(), instant.Truncate(time.Microsecond))
	requireEqual(t, "time of the next timestamp", (timestamp + 1).ToTime().UTC(), instant.Truncate(time.Microsecond).Add(time.Microsecond))
	for _, outside := range []time.Time{{}, time.Unix(-1, 0), time.Date(2113, 1, 1, 0, 0, 0, 0, time.UTC), time.Unix(math.MaxInt64/2, 0)} {
		requireErrorIs(t, dropValue(MakeTimestamp(outside)), ErrInvalidArgument)
	}
}
