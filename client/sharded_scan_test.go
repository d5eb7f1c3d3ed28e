package client

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func newTestPrefix(t *testing.T, name string, shardCount int) *ShardedPrefix {
	prefix, err := NewShardedPrefix([]byte(name), shardCount)
	testcheck.RequireNoError(t, err)
	return prefix
}

// Other languages compute the same keys from the documented format.
func TestShardedKeysHaveAFixedFormatAndSpreadEvenly(t *testing.T) {
	prefix := newTestPrefix(t, "log/", 256)
	// The CRC-32 of this suffix is 0xcbf43926.
	requireEqual(t, "key", string(prefix.AppendKey([]byte("kept "), []byte("123456789"))), "kept log/26/123456789")
	for key, expected := range map[string]bool{"log/26/123456789": true, "log/27/123456789": false, "lag/26/123456789": false, "log/00/": true, "log/": false} {
		suffix, isFound := prefix.GetSuffix([]byte(key))
		requireEqual(t, key, isFound && string(suffix) == key[7:], expected)
	}
	const shardCount, keysPerShard = 48, 1000
	prefix, counts := newTestPrefix(t, "", shardCount), map[string]int{}
	for index := range shardCount * keysPerShard {
		counts[string(prefix.MakeKey(fmt.Appendf(nil, "%016d", index))[:2])]++
	}
	for shard, count := range counts {
		if count < 0.85*keysPerShard || count > 1.15*keysPerShard {
			t.Errorf("shard=%s has key_count=%d, expected about %d", shard, count, keysPerShard)
		}
	}
	for _, invalidCount := range []int{0, MaxShardCount + 1} {
		requireErrorIs(t, dropValue(NewShardedPrefix(nil, invalidCount)), ErrInvalidArgument)
	}
}

func TestShardedScansMatchASortedList(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{SplitKeys: [][]byte{[]byte("3/01/0700"), []byte("3/02"), []byte("40/10")}})
	db, ctx := connectToCluster(t, cluster, Config{}), t.Context()
	suffixes := []string{""}
	for index := range 2000 {
		suffixes = append(suffixes, fmt.Sprintf("%04d", index))
	}
	for _, shardCount := range []int{1, 3, 40} {
		name := fmt.Sprint(shardCount, "/")
		prefix := newTestPrefix(t, name, shardCount)
		operations := []Operation{Put([]byte(name), someValue), Put([]byte(name+"00"), someValue), Put([]byte(name+"000"), someValue), Put([]byte(name+"zz"), someValue)}
		for _, suffix := range suffixes {
			operations = append(operations, Put(prefix.MakeKey([]byte(suffix)), []byte(suffix)))
		}
		testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, operations...)))
		snapshot, err := db.OpenSnapshot(ctx, []Span{prefix.GetSpan()})
		testcheck.RequireNoError(t, err)
		for _, span := range []Span{{}, {Start: []byte("0500"), End: []byte("0801")}, {End: []byte("0000")}, {Start: []byte("5")}} {
			for _, options := range []ScanOptions{{}, {Reverse: true}, {Limit: 1}, {Limit: 150}, {Limit: 150, Reverse: true}, {Limit: 1, Reverse: true}} {
				all := slices.DeleteFunc(slices.Clone(suffixes), func(suffix string) bool { return !span.containsKey([]byte(suffix)) })
				if options.Reverse {
					slices.Reverse(all)
				}
				expected := all
				if options.Limit > 0 {
					expected = all[:min(len(all), options.Limit)]
				}
				description := fmt.Sprintf("shard_count=%d span=%q options=%+v", shardCount, span, options)
				txn := beginTransaction(t, db)
				for _, rows := range []iter.Seq2[Row, error]{
					db.ScanSharded(ctx, prefix, span, options), snapshot.ScanSharded(ctx, prefix, span, options), txn.ScanSharded(ctx, prefix, span, options),
				} {
					requireEqual(t, description, joinValues(t, rows), strings.Join(expected, " "))
				}
				txn.Rollback()
				if options.Limit != 1 || len(all) < 2 {
					requireEqual(t, "pages of "+description, slices.Equal(listPagedValues(t, db, prefix, span, options), all), true)
				}
			}
		}
	}
}

func listPagedValues(t *testing.T, db *DB, prefix *ShardedPrefix, span Span, options ScanOptions) (values []string) {
	for {
		page, err := db.ScanShardedPage(t.Context(), prefix, span, options)
		testcheck.RequireNoError(t, err)
		for _, row := range page.Rows {
			values = append(values, string(row.Value))
		}
		if options.PageToken = page.NextPageToken; len(options.PageToken) == 0 {
			return values
		}
	}
}

func TestShardedPageTokenPinsItsTimestampAndDirection(t *testing.T) {
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{}), t.Context()
	prefix := newTestPrefix(t, "log/", 4)
	putRow := func(suffix string, value []byte) {
		testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, Put(prefix.MakeKey([]byte(suffix)), value))))
	}
	putRow("a", make([]byte, 1<<20))
	putRow("b", make([]byte, 1<<20))
	putRow("d", []byte("d"))
	page, err := db.ScanShardedPage(ctx, prefix, Span{}, ScanOptions{})
	testcheck.RequireNoError(t, err)
	requireEqual(t, "rows of a full page", len(page.Rows), 2)
	putRow("c", []byte("c"))
	resumed := ScanOptions{PageToken: page.NextPageToken}
	requireEqual(t, "resumed values", joinValues(t, db.ScanSharded(ctx, prefix, Span{}, resumed)), "d")

	later, err := db.OpenSnapshot(ctx, nil)
	testcheck.RequireNoError(t, err)
	requireErrorIs(t, dropValue(later.ScanShardedPage(ctx, prefix, Span{}, resumed)), ErrInvalidArgument)
	requireErrorIs(t, dropValue(db.ScanShardedPage(ctx, prefix, Span{Start: []byte("x")}, resumed)), ErrInvalidArgument)
	for _, options := range []ScanOptions{{PageToken: page.NextPageToken, Reverse: true}, {PageToken: []byte("other")}, {Limit: -1}} {
		requireErrorIs(t, dropValue(db.ScanShardedPage(ctx, prefix, Span{}, options)), ErrInvalidArgument)
	}
	for index := 1; index < len(page.NextPageToken); index++ {
		flipped := bytes.Clone(page.NextPageToken)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, page.NextPageToken[:index]} {
			requireErrorIs(t, dropValue(db.ScanShardedPage(ctx, prefix, Span{}, ScanOptions{PageToken: damaged})), ErrInvalidArgument)
		}
	}
	txn := beginTransaction(t, db)
	for _, err := range txn.ScanSharded(ctx, prefix, Span{}, resumed) {
		requireErrorIs(t, err, ErrInvalidArgument)
	}
	requireErrorIs(t, dropValue(txn.Commit(ctx)), ErrInvalidArgument)
}

func TestShardedScanInATransactionSeesItsWritesAndConflicts(t *testing.T) {
	db, ctx := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{}), t.Context()
	prefix, txn := newTestPrefix(t, "log/", 8), beginTransaction(t, db)
	testcheck.RequireNoError(t, txn.Put(ctx, prefix.MakeKey([]byte("b")), []byte("own")))
	requireEqual(t, "values", joinValues(t, txn.ScanSharded(ctx, prefix, Span{}, ScanOptions{})), "own")
	testcheck.RequireNoError(t, dropValue(db.CommitBatch(ctx, Put(prefix.MakeKey([]byte("a")), someValue))))
	// This write follows the insertion, so the transaction cannot be ordered before that.
	testcheck.RequireNoError(t, txn.Put(ctx, prefix.MakeKey([]byte("a")), []byte("later")))
	requireErrorIs(t, dropValue(txn.Commit(ctx)), ErrConflict)
}

func TestShardedTokensOfEveryVersionDecode(t *testing.T) {
	for _, encoded := range []string{"s1f\x00\x00\x00\x00\x00\x00\x00\x07suffix", "s2f\x00\x00\x00\x00\x00\x00\x00\x07suffix\x29\x68\x8d\x28"} {
		token, err := decodeShardedToken([]byte(encoded), false)
		testcheck.RequireNoError(t, err)
		requireEqual(t, "token", fmt.Sprintf("%d %s", token.timestamp, token.lastSuffix), "7 suffix")
	}
}

func FuzzDecodeShardedToken(f *testing.F) {
	f.Add(shardedToken{7, []byte("suffix")}.encode(true), true)
	f.Add([]byte("s1f"), false)
	f.Fuzz(func(t *testing.T, encoded []byte, isReverse bool) {
		token, err := decodeShardedToken(encoded, isReverse)
		expected := token.encode(isReverse)
		if header := getShardedTokenHeader(1, isReverse); bytes.HasPrefix(encoded, header) {
			expected = slices.Concat(header, expected[len(header):len(expected)-crc32.Size])
		}
		if err == nil && !bytes.Equal(expected, encoded) {
			t.Errorf("token=%+v does not encode to %x", token, encoded)
		}
	})
}
