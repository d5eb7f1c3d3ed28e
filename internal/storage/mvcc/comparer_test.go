package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

var (
	boundaryKeys       = []string{"", "\x00", "\x00\x00", "\x00\x09", "a", "a\x00", "a\x01", "ab", "b", "black", "blue", "\xff", "\xff\xff"}
	boundaryTimestamps = []hlc.Timestamp{0, 1, 255, 256, hlc.MaxTimestamp}
)

func TestComparerPassesPebbleChecks(t *testing.T) {
	var prefixes, suffixes [][]byte
	for _, key := range boundaryKeys {
		prefixes = append(prefixes, appendPrefix(nil, keyspaceVersion, []byte(key)), appendPrefix(nil, keyspaceOutcome, []byte(key)))
	}
	for _, timestamp := range boundaryTimestamps {
		suffixes = append(suffixes,
			appendVersionKey(nil, nil, timestamp)[prefixOverheadBytes:],
			appendOutcomeKey(nil, 0, nil, kv.TransactionID{Deadline: timestamp, Nonce: 7})[prefixOverheadBytes+outcomePeriodBytes:])
	}
	requireNoError(t, pebble.CheckComparer(comparer, prefixes, suffixes))
}

// FuzzKeyOrder also covers the comparer functions that CheckComparer omits.
func FuzzKeyOrder(f *testing.F) {
	for leftIndex, left := range boundaryKeys {
		for _, right := range boundaryKeys[leftIndex:] {
			f.Add([]byte(left), uint64(256), []byte(right), uint64(1))
		}
	}
	f.Fuzz(func(t *testing.T, leftKey []byte, leftTimestamp uint64, rightKey []byte, rightTimestamp uint64) {
		left := appendVersionKey(nil, leftKey, hlc.Timestamp(leftTimestamp))
		right := appendVersionKey(nil, rightKey, hlc.Timestamp(rightTimestamp))
		order := cmp.Or(bytes.Compare(leftKey, rightKey), cmp.Compare(rightTimestamp, leftTimestamp))
		requireEqual(t, "order", comparer.Compare(left, right), order)
		if order >= 0 {
			return
		}
		if comparer.AbbreviatedKey(left) > comparer.AbbreviatedKey(right) {
			t.Fatalf("the abbreviation of left=%x exceeds that of right=%x", left, right)
		}
		separator := comparer.Separator([]byte("buffer"), left, right)[len("buffer"):]
		if comparer.Compare(left, separator) > 0 || comparer.Compare(separator, right) >= 0 || separator[splitKey(separator)-1] != 0 {
			t.Fatalf("separator=%x is not a valid key in [%x, %x)", separator, left, right)
		}
		successor := comparer.ImmediateSuccessor(nil, comparer.Split.Prefix(left))
		requireEqual(t, "immediate successor", successor, appendPrefix(nil, keyspaceVersion, kv.NextKey(leftKey)))
	})
}

func FuzzDecodeRowKey(f *testing.F) {
	for _, key := range append(boundaryKeys[:4:4], string(make([]byte, parakvv1.MaxKeyBytes+1))) {
		f.Add([]byte(key))
		f.Add(appendPrefix(nil, keyspaceVersion, []byte(key)))
		f.Add(appendVersionKey(nil, []byte(key), 5))
		f.Add(appendOutcomeKey(nil, 1<<33, []byte(key), kv.TransactionID{Deadline: 5, Nonce: 6}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		row, err := decodeRowKey(encoded)
		if err != nil {
			requireErrorIs(t, err, ErrCorrupt)
			return
		}
		expected := appendVersionKey(nil, row.key, row.timestamp)
		if row.space == keyspaceOutcome {
			nonce := binary.BigEndian.Uint64(encoded[len(encoded)-9:])
			expected = appendOutcomeKey(nil, row.period, row.key, kv.TransactionID{Deadline: row.timestamp, Nonce: nonce})
		}
		requireEqual(t, "encoded", encoded, expected)
	})
}
