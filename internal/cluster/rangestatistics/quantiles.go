package rangestatistics

import (
	"bytes"
	"slices"
)

const (
	// maxQuantileCount bounds the load quantiles of all ranges of a node.
	maxQuantileCount = 256
	// A range has quantiles only if it has at least one in quantileShareDivisor of its node's keys.
	quantileShareDivisor = 8
	// samplesPerQuantile bounds the error of the load between two quantiles.
	samplesPerQuantile = 8
	// maxQuantileBytes truncates a quantile, which bounds the size of a report.
	maxQuantileBytes = 256
)

// findLoadQuantiles returns up to maxCount sorted keys, each of which starts an equal share of
// the future load. keys are in arrival order. The older half supplies the boundaries and the
// newer half the load, so the end of an ascending sequence is repeated, like a hot key.
func findLoadQuantiles(keys [][]byte, maxCount int) [][]byte {
	older := slices.SortedFunc(slices.Values(keys[:len(keys)/2]), bytes.Compare)
	newer := slices.SortedFunc(slices.Values(keys[len(keys)/2:]), bytes.Compare)
	quantiles := make([][]byte, min(maxCount, len(keys)/samplesPerQuantile))
	for quantile := range quantiles {
		index, found := slices.BinarySearchFunc(older, newer[quantile*len(newer)/len(quantiles)], bytes.Compare)
		if !found {
			index = max(index-1, 0)
		}
		quantiles[quantile] = older[index][:min(len(older[index]), maxQuantileBytes)]
	}
	return quantiles
}
