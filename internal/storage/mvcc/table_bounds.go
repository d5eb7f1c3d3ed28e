package mvcc

import "slices"

const (
	// tablesPerBuffer is how many tables the flush of a full buffer aims at.
	tablesPerBuffer = 4
	maxSplitKeys    = 4 * tablesPerBuffer
)

// tableSplitter divides flushes into tables at the same keys each time. Level 0
// then consists of independent stacks, and Pebble compacts a whole stack at once.
// With overlapping tables it rewrites the next level for every few of them.
type tableSplitter struct {
	targetBytes uint64
	// splitKeys are ascending prefixes of versions.
	splitKeys [][]byte
}

// listTableBounds returns bounds that cover all versions. It adds split keys where
// a table would have over twice targetBytes.
func (t *tableSplitter) listTableBounds(rows *arena, run sortedRun, runBytes uint64) []bounds {
	targetRowCount := max(int(uint64(len(run))*t.targetBytes/runBytes), 1)
	if len(t.splitKeys) > maxSplitKeys {
		// The writes have moved to other keys.
		t.splitKeys = nil
	}
	for _, keys := range t.makeBounds() {
		part := rows.sliceRun(run, keys)
		if len(part) <= 2*targetRowCount {
			continue
		}
		tableCount := len(part) / targetRowCount
		for index := 1; index < tableCount; index++ {
			t.splitKeys = append(t.splitKeys, copyBytes(getPrefix(rows.getKey(part[index*len(part)/tableCount]))))
		}
	}
	slices.SortFunc(t.splitKeys, compareKeys)
	t.splitKeys = slices.CompactFunc(t.splitKeys, slices.Equal)
	return t.makeBounds()
}

func (t *tableSplitter) makeBounds() []bounds {
	var result []bounds
	lower := allVersions.lower
	for _, key := range t.splitKeys {
		result, lower = append(result, bounds{lower: lower, upper: key}), key
	}
	return append(result, bounds{lower: lower, upper: allVersions.upper})
}
