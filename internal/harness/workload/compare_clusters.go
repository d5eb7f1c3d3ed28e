package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/lemonfield-pay/parakv/client"
)

// ErrClustersDiffer is the error of CompareRestoredCluster for a row that differs.
var ErrClustersDiffer = errors.New("the restored cluster differs from its source")

// CompareRestoredCluster requires restored to have exactly the keys, values and commit timestamps that source had at timestamp.
func CompareRestoredCluster(ctx context.Context, source, restored *client.DB, timestamp client.Timestamp) (rowCount int, err error) {
	snapshot, err := source.OpenSnapshotAt(timestamp)
	if err != nil {
		return 0, err
	}
	return compareRows(snapshot.Scan(ctx, client.Span{}, client.ScanOptions{}), restored.Scan(ctx, client.Span{}, client.ScanOptions{}))
}

func compareRows(expectedRows, actualRows iter.Seq2[client.Row, error]) (rowCount int, err error) {
	nextExpected, stopExpected := iter.Pull2(expectedRows)
	defer stopExpected()
	nextActual, stopActual := iter.Pull2(actualRows)
	defer stopActual()
	for ; ; rowCount++ {
		expected, expectedErr, hasExpected := nextExpected()
		actual, actualErr, hasActual := nextActual()
		if err := cmp.Or(expectedErr, actualErr); err != nil || (!hasExpected && !hasActual) {
			return rowCount, err
		}
		if !bytes.Equal(actual.Key, expected.Key) || !bytes.Equal(actual.Value, expected.Value) || actual.CommitTimestamp != expected.CommitTimestamp {
			return rowCount, fmt.Errorf("%w: row %d has key=%.80q value=%.80q commit_timestamp=%d, expected %.80q, %.80q and %d", ErrClustersDiffer,
				rowCount, actual.Key, actual.Value, actual.CommitTimestamp, expected.Key, expected.Value, expected.CommitTimestamp)
		}
	}
}
