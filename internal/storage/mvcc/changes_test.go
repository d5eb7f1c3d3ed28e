package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// drawChanges returns sorted changes whose timestamps lie at both ends of a few periods.
func drawChanges(t *rapid.T) (changes []kv.Change) {
	for range rapid.IntRange(0, 60).Draw(t, "change_count") {
		period := rowcodec.ChangePeriod(rapid.IntRange(2, 4).Draw(t, "period"))
		changes = append(changes, kv.Change{
			Timestamp: period.GetStart() - 2 + hlc.Timestamp(rapid.IntRange(0, 3).Draw(t, "offset")),
			Key:       []byte(rapid.StringMatching("[a-d]{1,2}").Draw(t, "key")), Value: []byte("value"),
		})
	}
	compare := func(left, right kv.Change) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), bytes.Compare(left.Key, right.Key))
	}
	slices.SortFunc(changes, compare)
	return slices.CompactFunc(changes, func(left, right kv.Change) bool { return compare(left, right) == 0 })
}

func TestChangePagesAreBoundedAndTogetherHaveEachChangeOnce(t *testing.T) {
	const maxChangeBytes = 32
	rapid.Check(t, func(t *rapid.T) {
		store := openSmallStore(t, vfs.NewMem())
		session := store.NewSession()
		defer store.Close()
		defer session.Close()
		span := kv.Span{Start: []byte("ab"), End: []byte("d")}
		query := ChangeQuery{Spans: []kv.Span{span}, After: 1, Through: rowcodec.ChangePeriod(4).GetStart(), MaxBytes: rapid.IntRange(1, 200).Draw(t, "max_bytes")}
		var expected, actual []string
		for _, change := range drawChanges(t) {
			location := rapid.SampledFrom([]string{"store", "memory", "both"}).Draw(t, "location")
			if location != "memory" {
				session.PutChange(change.Key, makeVersion(change.Timestamp, string(change.Value)))
			}
			if location != "store" && span.Contains(change.Key) {
				query.Unstored = append(query.Unstored, change)
			}
			if change.Timestamp <= query.Through && span.Contains(change.Key) {
				expected = append(expected, fmt.Sprintf("%d/%s", change.Timestamp, change.Key))
			}
		}
		for pageCount := 0; query.After < query.Through; pageCount++ {
			page, err := session.NewChangeReader().ReadPage(query)
			requireNoError(t, err)
			if len(page.Encoded) > query.MaxBytes+maxChangeBytes || pageCount > len(expected)+4 {
				t.Fatalf("page_index=%d has byte_count=%d, with max_bytes=%d", pageCount, len(page.Encoded), query.MaxBytes)
			}
			actual = appendPageChanges(t, actual, page)
			query.After, query.AfterKey = page.Through, page.PartialKey
		}
		requireEqual(t, "changes", actual, expected)
	})
}

func TestChangePageHasTheRowsOfSpansWithGapsOfAnyLength(t *testing.T) {
	const keyCount = 10 * maxStepCount
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "%04d", index) }
	store := openSmallStore(t, vfs.NewMem())
	session := store.NewSession()
	defer store.Close()
	defer session.Close()
	timestamps := []hlc.Timestamp{rowcodec.ChangePeriod(2).GetStart(), rowcodec.ChangePeriod(3).GetStart()}
	for _, timestamp := range timestamps {
		for index := range keyCount {
			session.PutChange(makeKey(index), makeVersion(timestamp, "value"))
		}
	}
	for gapLength := range 2 * maxStepCount {
		query := ChangeQuery{After: 1, Through: timestamps[1], MaxBytes: 1 << 20}
		var expected []string
		for index := gapLength; index+2 < keyCount; index += gapLength + 2 {
			query.Spans = append(query.Spans, kv.Span{Start: makeKey(index), End: makeKey(index + 2)})
		}
		for _, timestamp := range timestamps {
			for index := range keyCount {
				if slices.ContainsFunc(query.Spans, func(span kv.Span) bool { return span.Contains(makeKey(index)) }) {
					expected = append(expected, fmt.Sprintf("%d/%s", timestamp, makeKey(index)))
				}
			}
		}
		page, err := session.NewChangeReader().ReadPage(query)
		requireNoError(t, err)
		requireEqual(t, "changes", appendPageChanges(t, nil, page), expected)
	}
}

func appendPageChanges(t rapid.TB, changes []string, page ChangePage) []string {
	for decoder := codec.MakeDecoder(page.Encoded); len(decoder.Buffer()) > 0; {
		var change kv.Change
		change.Code(&decoder)
		requireNoError(t, decoder.Err())
		changes = append(changes, fmt.Sprintf("%d/%s", change.Timestamp, change.Key))
	}
	return changes
}
