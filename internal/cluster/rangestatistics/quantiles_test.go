package rangestatistics

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQuantilesPredictTheLoadOfLaterKeys(t *testing.T) {
	const keyCount, partCount = 8000, 8
	random := rand.New(rand.NewPCG(1, 1))
	for name, makeKey := range map[string]func(index int) []byte{
		"uniform": func(int) []byte { return fmt.Appendf(nil, "%06d", random.IntN(1e6)) },
		"sharded": func(index int) []byte { return fmt.Appendf(nil, "%03d/%06d", random.IntN(256), index) },
	} {
		keys := make([][]byte, keyCount)
		for index := range keys {
			keys[index] = makeKey(index)
		}
		quantiles := findLoadQuantiles(keys, partCount)
		var counts [partCount]int
		for index := range keyCount {
			part, _ := slices.BinarySearchFunc(quantiles[1:], makeKey(keyCount+index), bytes.Compare)
			counts[part]++
		}
		if slices.Max(counts[:]) > 1.2*keyCount/partCount {
			t.Errorf("%s: counts=%d, expected about %d each", name, counts, keyCount/partCount)
		}
	}
}

func TestAscendingKeysShareOneQuantile(t *testing.T) {
	var keys [][]byte
	for index := range 1000 {
		keys = append(keys, fmt.Appendf(nil, "a/%03d", index*387%1000), fmt.Appendf(nil, "b/%03d", index))
	}
	if quantiles := slices.CompactFunc(findLoadQuantiles(keys, 16), bytes.Equal); len(quantiles) != 9 {
		t.Errorf("distinct quantiles=%q, expected 8 of a/ and 1 of b/", quantiles)
	}
}
