package rowcodec

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Comparer orders the keys of key.go by prefix and then by suffix, both
// bytewise. Pebble builds its bloom filters from the prefixes.
var Comparer = &pebble.Comparer{
	Name:                 "parakv.mvcc",
	Split:                SplitKey,
	Compare:              CompareKeys,
	Equal:                bytes.Equal,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey:       AbbreviateKey,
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

// SplitKey returns the length of the prefix. Pebble passes the empty key when
// it compares unset bounds.
func SplitKey(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return max(0, len(key)-int(key[len(key)-1]))
}

func GetPrefix(key []byte) []byte { return key[:SplitKey(key)] }

// MakePrefixSuccessor returns the lowest key above all that have prefix.
func MakePrefixSuccessor(prefix []byte) []byte { return Comparer.ImmediateSuccessor(nil, prefix) }

// AbbreviateKey returns an integer that never decreases with the key.
func AbbreviateKey(key []byte) uint64 { return pebble.DefaultComparer.AbbreviatedKey(GetPrefix(key)) }

func ChooseHigherKey(left, right []byte) []byte {
	if CompareKeys(left, right) < 0 {
		return right
	}
	return left
}

func CompareKeys(left, right []byte) int {
	leftSplit, rightSplit := SplitKey(left), SplitKey(right)
	if leftSplit == rightSplit {
		return bytes.Compare(left, right)
	}
	// Prefixes of different lengths differ, so the suffixes do not matter.
	return bytes.Compare(left[:leftSplit], right[:rightSplit])
}

// appendSeparator appends a key in [left, right): a bare prefix if a shorter
// one lies between them, and otherwise left.
func appendSeparator(buffer, left, right []byte) []byte {
	leftKey, rightKey := left[:SplitKey(left)-1], right[:SplitKey(right)-1]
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
