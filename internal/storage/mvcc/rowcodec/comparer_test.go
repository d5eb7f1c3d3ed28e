package rowcodec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

var (
	boundaryKeys       = []string{"", "\x00", "\x00\x00", "\x00\x09", "a", "a\x00", "a\x01", "ab", "b", "black", "blue", "\xff", "\xff\xff"}
	boundaryTimestamps = []hlc.Timestamp{0, 1, 255, 256, hlc.MaxTimestamp}
)

func TestComparerPassesPebbleChecks(t *testing.T) {
	var prefixes, suffixes [][]byte
	for _, key := range boundaryKeys {
		prefixes = append(prefixes, AppendPrefix(nil, KeyspaceVersion, []byte(key)), AppendPrefix(nil, KeyspaceOutcome, []byte(key)))
	}
	for _, timestamp := range boundaryTimestamps {
		suffixes = append(suffixes,
			AppendVersionKey(nil, nil, timestamp)[prefixOverheadBytes:],
			AppendOutcomeKey(nil, 0, nil, kv.TransactionID{Deadline: timestamp, Nonce: 7})[prefixOverheadBytes+outcomePeriodBytes:])
	}
	testcheck.RequireNoError(t, pebble.CheckComparer(Comparer, prefixes, suffixes))
}

// FuzzKeyOrder also covers the comparer functions that CheckComparer omits.
func FuzzKeyOrder(f *testing.F) {
	for leftIndex, left := range boundaryKeys {
		for _, right := range boundaryKeys[leftIndex:] {
			f.Add([]byte(left), uint64(256), []byte(right), uint64(1))
		}
	}
	f.Fuzz(func(t *testing.T, leftKey []byte, leftTimestamp uint64, rightKey []byte, rightTimestamp uint64) {
		left := AppendVersionKey(nil, leftKey, hlc.Timestamp(leftTimestamp))
		right := AppendVersionKey(nil, rightKey, hlc.Timestamp(rightTimestamp))
		order := cmp.Or(bytes.Compare(leftKey, rightKey), cmp.Compare(rightTimestamp, leftTimestamp))
		if actual := Comparer.Compare(left, right); actual != order {
			t.Fatalf("order=%d, expected %d", actual, order)
		}
		if order >= 0 {
			return
		}
		if Comparer.AbbreviatedKey(left) > Comparer.AbbreviatedKey(right) {
			t.Fatalf("the abbreviation of left=%x exceeds that of right=%x", left, right)
		}
		separator := Comparer.Separator([]byte("buffer"), left, right)[len("buffer"):]
		if Comparer.Compare(left, separator) > 0 || Comparer.Compare(separator, right) >= 0 || separator[SplitKey(separator)-1] != 0 {
			t.Fatalf("separator=%x is not a valid key in [%x, %x)", separator, left, right)
		}
		successor := Comparer.ImmediateSuccessor(nil, Comparer.Split.Prefix(left))
		requireEqualBytes(t, "immediate successor", successor, AppendPrefix(nil, KeyspaceVersion, kv.NextKey(leftKey)))
	})
}

func FuzzDecodeRowKey(f *testing.F) {
	for _, key := range append(boundaryKeys[:4:4], string(make([]byte, parakvv1.MaxKeyBytes+1))) {
		f.Add([]byte(key))
		f.Add(AppendPrefix(nil, KeyspaceVersion, []byte(key)))
		f.Add(AppendVersionKey(nil, []byte(key), 5))
		f.Add(AppendChangeKey(nil, []byte(key), 1<<62))
		f.Add(AppendOutcomeKey(nil, 1<<33, []byte(key), kv.TransactionID{Deadline: 5, Nonce: 6}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		row, err := DecodeRowKey(encoded)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error=%v, expected %v", err, ErrCorrupt)
			}
			return
		}
		expected := AppendVersionKey(nil, row.Key, row.Timestamp)
		if row.Space == KeyspaceChange {
			expected = AppendChangeKey(nil, row.Key, row.Timestamp)
		}
		if row.Space == KeyspaceOutcome {
			nonce := binary.BigEndian.Uint64(encoded[len(encoded)-9:])
			expected = AppendOutcomeKey(nil, OutcomePeriod(row.Period), row.Key, kv.TransactionID{Deadline: row.Timestamp, Nonce: nonce})
		}
		requireEqualBytes(t, "encoded", encoded, expected)
	})
}

func requireEqualBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s=%x, expected %x", name, actual, expected)
	}
}
