package writebuffer

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// An abbreviation starts with the index of a common prefix, or of the gap between two.
	intervalBits   = 6
	maxPrefixCount = 1<<(intervalBits-1) - 1
	// sampledKeyCount keys of a buffer determine the common prefixes of its successor.
	sampledKeyCount = 512
	// Keys that share their next branchBytes bytes, and are frequent, have a longer common prefix.
	branchBytes = 3
)

// abbreviator maps keys to integers that never decrease with the key. It skips common prefixes such
// as "balance/", which would make all abbreviations equal, and each comparison cost two cache misses.
// The zero value skips nothing.
type abbreviator struct {
	// prefixes ascend, and none starts with another.
	prefixes [][]byte
}

func (a *abbreviator) abbreviateKey(key []byte) abbreviatedKey {
	remainder, interval := rowcodec.GetPrefix(key), 0
	for low, high := 0, len(a.prefixes); low < high; {
		middle := (low + high) / 2
		prefix := a.prefixes[middle]
		switch order := bytes.Compare(remainder[:min(len(remainder), len(prefix))], prefix); {
		case order < 0:
			high = middle
		case order > 0:
			low, interval = middle+1, 2*middle+2
		default:
			remainder, interval, high = remainder[len(prefix):], 2*middle+1, low
		}
	}
	return abbreviatedKey{key, uint64(interval)<<(64-intervalBits) | pebble.DefaultComparer.AbbreviatedKey(remainder)>>intervalBits}
}

// buildAbbreviator returns an abbreviator for keys like the sorted ones of the view.
func (v View) buildAbbreviator() abbreviator {
	var keys [][]byte
	stride := countEntries(v.runs)/sampledKeyCount + 1
	for _, run := range v.runs {
		for index := 0; index < len(run); index += stride {
			keys = append(keys, rowcodec.GetPrefix(v.rows.getKey(run[index])))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	// Disjoint branches of this size are at most maxPrefixCount.
	minKeyCount := len(keys)/maxPrefixCount + 2
	var built abbreviator
	for _, branch := range listBranches(keys, 0, minKeyCount) {
		built.addPrefixes(branch, minKeyCount)
	}
	return built
}

// addPrefixes adds the common prefix of keys, which ascend, or those of their branches if these have most of the keys.
func (a *abbreviator) addPrefixes(keys [][]byte, minKeyCount int) {
	first, last, commonBytes := keys[0], keys[len(keys)-1], 0
	for commonBytes < len(first) && first[commonBytes] == last[commonBytes] {
		commonBytes++
	}
	branches := listBranches(keys, commonBytes, minKeyCount)
	if 2*len(slices.Concat(branches...)) <= len(keys) {
		a.prefixes = append(a.prefixes, bytes.Clone(first[:commonBytes]))
		return
	}
	for _, branch := range branches {
		a.addPrefixes(branch, minKeyCount)
	}
}

// listBranches returns the sequences of at least minKeyCount keys that share branchBytes bytes after commonBytes.
// The keys ascend and differ.
func listBranches(keys [][]byte, commonBytes, minKeyCount int) (branches [][][]byte) {
	for prefixBytes := commonBytes + branchBytes; len(keys) > 0; {
		keyCount := 1
		for keyCount < len(keys) && len(keys[0]) >= prefixBytes && bytes.HasPrefix(keys[keyCount], keys[0][:prefixBytes]) {
			keyCount++
		}
		if keyCount >= minKeyCount {
			branches = append(branches, keys[:keyCount])
		}
		keys = keys[keyCount:]
	}
	return branches
}
