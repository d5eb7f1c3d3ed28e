package workload

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
)

func TestHistoryCheckFindsMissingAndChangedRows(t *testing.T) {
	for name, test := range map[string]struct {
		changeRows             func([]client.Row) []client.Row
		expectedViolationCount int
	}{
		"intact":  {func(rows []client.Row) []client.Row { return rows }, 0},
		"missing": {func(rows []client.Row) []client.Row { return rows[1:] }, 1},
		"changed": {func(rows []client.Row) []client.Row {
			rows[0].Value[0]++
			return rows
		}, 1},
	} {
		history, store := planHistory(newTestLedger(0), 100_000), &modelStore{}
		part := history.getPartLedger(0)
		for _, id := range part.listKeysInOrder(0, history.transferCount, includeEveryKey) {
			store.rows = append(store.rows, client.Row{Key: part.makeKey(id), Value: part.appendRowValue(nil, id), Exists: true})
		}
		slices.SortFunc(store.rows, func(left, right client.Row) int { return bytes.Compare(left.Key, right.Key) })
		store.rows = test.changeRows(store.rows)
		var violations violationLog
		err := history.checkSample(t.Context(), store, 2, &violations)
		if err != nil || violations.count != test.expectedViolationCount {
			t.Errorf("%s: violation_count=%d error=%v, expected %d", name, violations.count, err, test.expectedViolationCount)
		}
	}
}

func TestZipfDistributionCoversTheRanksOfItsBuckets(t *testing.T) {
	const rankCount = 100_000_000
	for exponent, expectedShare := range map[float64]float64{0: 0.9, 1: math.Ln10 / (math.Log(rankCount) + 0.5772)} {
		distribution, stream := newZipfDistribution(rankCount, exponent), newRandomStream(1, streamReads, 0)
		tailCount, oddTailCount := 0, 0
		for range sampleCount {
			if rank := distribution.sampleRank(&stream); rank >= rankCount {
				t.Fatalf("rank=%d, expected less than %d", rank, rankCount)
			} else if rank >= rankCount/10 {
				tailCount++
				oddTailCount += rank % 2
			}
		}
		checkShare(t, "draws of the last 90% of the ranks", tailCount, expectedShare)
		checkShare(t, "odd ranks among those", oddTailCount, expectedShare/2)
	}
}
