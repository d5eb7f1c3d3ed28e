package writebuffer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func makeVersionKey(key string) []byte { return rowcodec.AppendVersionKey(nil, []byte(key), 1) }

func buildAbbreviator(keys []string) abbreviator {
	rows := newArena(nil, abbreviator{})
	var entries []sortEntry
	for _, key := range keys {
		entries = append(entries, rows.appendEntry(rowcodec.AppendRow(nil, makeVersionKey(key), nil)))
	}
	return View{rows: rows, runs: []sortedRun{rows.sortEntries(entries)}}.buildAbbreviator()
}

func TestAbbreviationsNeverDecreaseWithTheKey(t *testing.T) {
	keys := rapid.StringMatching(`(|a|aaaa|aaaab|b\x00\x00\x00|tenant/(fee|balance)/)[\x00ab\x7f]{0,10}`)
	rapid.Check(t, func(t *rapid.T) {
		built := buildAbbreviator(rapid.SliceOfN(keys, 20, 300).Draw(t, "sample"))
		if len(built.prefixes) > maxPrefixCount {
			t.Fatalf("prefix_count=%d exceeds %d", len(built.prefixes), maxPrefixCount)
		}
		probes := rapid.SliceOfN(keys, 30, 30).Draw(t, "probes")
		for _, left := range probes {
			for _, right := range probes {
				lower, higher := built.abbreviateKey(makeVersionKey(left)), built.abbreviateKey(makeVersionKey(right))
				if rowcodec.CompareKeys(lower.key, higher.key) < 0 && lower.abbreviation > higher.abbreviation {
					t.Fatalf("the abbreviation of key=%q exceeds that of key=%q with prefixes=%q", left, right, built.prefixes)
				}
			}
		}
	})
}

func TestKeysWithCommonPrefixesGetDistinctAbbreviations(t *testing.T) {
	for _, prefixes := range [][]string{{"balance/"}, {"audit/", "balance/", "fee/", "request/"}, {"tenant/17/balance/", "tenant/17/request/"}} {
		random := rand.New(rand.NewPCG(1, 2))
		generateKeys := func() (keys []string) {
			for index := range 2000 {
				keys = append(keys, fmt.Sprintf("%s%016x", prefixes[index%len(prefixes)], random.Uint64()))
			}
			return keys
		}
		built, abbreviations := buildAbbreviator(generateKeys()), map[uint64]bool{}
		for _, key := range generateKeys() {
			abbreviations[built.abbreviateKey(makeVersionKey(key)).abbreviation] = true
		}
		if len(abbreviations) < 1990 {
			t.Errorf("prefixes=%q: abbreviation_count=%d for 2000 keys, with the skipped prefixes %q", prefixes, len(abbreviations), built.prefixes)
		}
	}
}
