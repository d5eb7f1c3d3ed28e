package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// sortRows returns the rows in key order, and those of one key in their given
// order. It sorts one integer per row: the leading bits in which the keys differ,
// then the index. Only rows with equal leading bits are compared in full.
func sortRows(rows []Row) []*Row {
	skippedBytes, indexBits := countCommonPrefix(rows), bits.Len(uint(len(rows)))
	entries := make([]uint64, len(rows))
	for index := range rows {
		var leading [8]byte
		copy(leading[:], rows[index].Key[skippedBytes:])
		entries[index] = binary.BigEndian.Uint64(leading[:])>>indexBits<<indexBits | uint64(index)
	}
	slices.Sort(entries)
	sorted, indexMask := make([]*Row, 0, len(rows)), uint64(1)<<indexBits-1
	for len(entries) > 0 {
		tieCount := 1
		for tieCount < len(entries) && entries[tieCount]>>indexBits == entries[0]>>indexBits {
			tieCount++
		}
		slices.SortFunc(entries[:tieCount], func(left, right uint64) int {
			return cmp.Or(bytes.Compare(rows[left&indexMask].Key, rows[right&indexMask].Key), cmp.Compare(left, right))
		})
		for _, entry := range entries[:tieCount] {
			sorted = append(sorted, &rows[entry&indexMask])
		}
		entries = entries[tieCount:]
	}
	return sorted
}

func countCommonPrefix(rows []Row) int {
	if len(rows) == 0 {
		return 0
	}
	prefix := rows[0].Key
	for index := range rows {
		for !bytes.HasPrefix(rows[index].Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}

// removeDuplicates takes sorted rows, and fails if a key has two values.
func removeDuplicates(rows []*Row) ([]*Row, error) {
	unique := rows[:0]
	for _, row := range rows {
		switch last := len(unique) - 1; {
		case last < 0 || !bytes.Equal(unique[last].Key, row.Key):
			unique = append(unique, row)
		case !bytes.Equal(unique[last].Value, row.Value):
			return nil, &ValueConflictError{Row: *row, OtherLine: unique[last].Line}
		}
	}
	return unique, nil
}
