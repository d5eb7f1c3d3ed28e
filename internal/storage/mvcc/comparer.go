package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// comparer orders the keys of key.go by prefix and then by suffix, both
// bytewise. Pebble builds its bloom filters from the prefixes.
var comparer = &pebble.Comparer{
	Name:                 "parakv.mvcc",
	Split:                splitKey,
	Compare:              compareKeys,
	Equal:                bytes.Equal,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey:       abbreviateKey,
	Separator:            appendSeparator,
	// Only the last index entry of a table would be shortened.
	Successor: func(buffer, key []byte) []byte {
		if len(key) == 0 {
			return append(buffer, 0)
		}
		return append(buffer, key...)
	},
	ImmediateSuccessor: pebble.DefaultComparer.ImmediateSuccessor,
}

// splitKey returns the length of the prefix. Pebble passes the empty key when
// it compares unset bounds.
func splitKey(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return max(0, len(key)-int(key[len(key)-1]))
}

func getPrefix(key []byte) []byte { return key[:splitKey(key)] }

// makePrefixSuccessor returns the lowest key above all that have prefix.
func makePrefixSuccessor(prefix []byte) []byte { return comparer.ImmediateSuccessor(nil, prefix) }

// abbreviateKey returns an integer that never decreases with the key.
func abbreviateKey(key []byte) uint64 { return pebble.DefaultComparer.AbbreviatedKey(getPrefix(key)) }

func chooseHigherKey(left, right []byte) []byte {
	if compareKeys(left, right) < 0 {
		return right
	}
	return left
}

func compareKeys(left, right []byte) int {
	leftSplit, rightSplit := splitKey(left), splitKey(right)
	if leftSplit == rightSplit {
		return bytes.Compare(left, right)
	}
	// Prefixes of different lengths differ, so the suffixes do not matter.
	return bytes.Compare(left[:leftSplit], right[:rightSplit])
}

// appendSeparator appends a key in [left, right): a bare prefix if a shorter
// one lies between them, and otherwise left.
func appendSeparator(buffer, left, right []byte) []byte {
	leftKey, rightKey := left[:splitKey(left)-1], right[:splitKey(right)-1]
	if len(leftKey) == 0 || bytes.Equal(leftKey, rightKey) {
		return append(buffer, left...)
	}
	start := len(buffer)
	buffer = pebble.DefaultComparer.Separator(buffer, leftKey, rightKey)
	if bytes.Equal(buffer[start:], leftKey) {
		return append(buffer[:start], left...)
	}
	return append(buffer, 0)
}
