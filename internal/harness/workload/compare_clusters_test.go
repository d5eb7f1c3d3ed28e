package workload

import (
	"errors"
	"iter"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
)

func TestComparisonOfClustersFindsEachDifference(t *testing.T) {
	iterateRows := func(rows ...client.Row) iter.Seq2[client.Row, error] {
		return func(yield func(client.Row, error) bool) {
			for index := 0; index < len(rows) && yield(rows[index], nil); index++ {
			}
		}
	}
	makeRow := func(key, value string, timestamp client.Timestamp) client.Row {
		return client.Row{Key: []byte(key), Value: []byte(value), CommitTimestamp: timestamp}
	}
	first, second := makeRow("a", "1", 5), makeRow("b", "2", 6)
	if rowCount, err := compareRows(iterateRows(first, second), iterateRows(first, second)); rowCount != 2 || err != nil {
		t.Errorf("row_count=%d error=%v for equal rows, expected 2 and none", rowCount, err)
	}
	for _, actual := range [][]client.Row{{first}, {first, second, makeRow("c", "", 7)}, {first, makeRow("c", "2", 6)}, {first, makeRow("b", "3", 6)}, {first, makeRow("b", "2", 7)}} {
		if _, err := compareRows(iterateRows(first, second), iterateRows(actual...)); !errors.Is(err, ErrClustersDiffer) {
			t.Errorf("rows=%v: error=%v, expected ErrClustersDiffer", actual, err)
		}
	}
}
