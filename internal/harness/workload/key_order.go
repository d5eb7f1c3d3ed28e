package workload

import "slices"

const (
	// keyIDBits leaves 24 bits of a uint64 for the start of the key, and allows
	// 2^36 transfers.
	keyIDBits = 40
	// keySpanCount is the number of values of a sort prefix's first byte.
	keySpanCount = 256
)

func includeEveryKey(keyID, uint32) bool { return true }

// listKeysInOrder returns the first balanceCount balances and the rows of the first transferCount transfers
// for which isIncluded is true, sorted by the first 3 bytes of their sort prefixes. A batch of adjacent keys
// touches few groups and few storage blocks, which makes bulk reads and writes
// several times cheaper.
func (l *ledger) listKeysInOrder(balanceCount, transferCount int, isIncluded func(id keyID, prefix uint32) bool) []keyID {
	visitSortKeys := func(visit func(bucket int, sortKey keyID)) {
		visitID := func(id keyID) {
			if prefix := l.getSortPrefix(id); isIncluded(id, prefix) {
				visit(int(prefix>>24), keyID(prefix>>8)<<keyIDBits|id)
			}
		}
		for owner := range account(balanceCount) {
			visitID(makeBalanceID(owner))
		}
		var ids []keyID
		for number := range transferNumber(transferCount) {
			terms, _ := l.deriveTerms(number)
			ids = l.appendRowIDs(ids[:0], terms)
			for _, id := range ids {
				visitID(id)
			}
		}
	}
	// A counting sort by the first byte lets the buckets be sorted in parallel.
	var bucketSizes [keySpanCount]int
	keyCount := 0
	visitSortKeys(func(bucket int, _ keyID) {
		bucketSizes[bucket]++
		keyCount++
	})
	sorted := make([]keyID, keyCount)
	var buckets [keySpanCount][]keyID
	offset := 0
	for bucket, size := range bucketSizes {
		buckets[bucket] = sorted[offset:offset]
		offset += size
	}
	visitSortKeys(func(bucket int, sortKey keyID) { buckets[bucket] = append(buckets[bucket], sortKey) })
	computeInParallel(keySpanCount, func(bucket int) {
		slices.Sort(buckets[bucket])
		for index := range buckets[bucket] {
			buckets[bucket][index] &= 1<<keyIDBits - 1
		}
	})
	return sorted
}
