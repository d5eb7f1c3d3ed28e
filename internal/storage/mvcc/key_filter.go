package mvcc

import (
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hugepage"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// filterHash is stored in the key log, so its function is part of the format. Among a
// billion keys, 0.1% of the absent ones have the hash of another.
type filterHash uint64

const filterHashBytes = 5

func hashFilterKey(prefix []byte) filterHash {
	return filterHash(xxhash.Sum64(prefix) >> (64 - 8*filterHashBytes))
}

// makeMask derives 6 bits of a word from the whole hash.
func (h filterHash) makeMask() uint64 {
	mixed := uint64(h) * 0x9e3779b97f4a7c15
	return 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63) | 1<<(mixed>>34&63) | 1<<(mixed>>28&63)
}

// keyFilter is one Bloom filter of all prefixes in Pebble. All bits of a key are in one
// word, so it detects an absent key in one memory access, however many tables there
// are. Its false positives are 0.4% at 4 keys per word, 4% at 8 and 25% at 16.
//
// A nil filter may contain every key.
type keyFilter struct {
	words   []atomic.Uint64
	mapping *hugepage.Mapping
	// keyCount omits the keys that were false positives.
	keyCount atomic.Int64
}

func newKeyFilter(wordCount int) *keyFilter {
	f := &keyFilter{}
	f.words, f.mapping = hugepage.MakeSlice[atomic.Uint64](wordCount)
	return f
}

func (f *keyFilter) getWord(hash filterHash) *atomic.Uint64 {
	return &f.words[rowcodec.ScaleHash(uint64(hash), len(f.words))]
}

func (f *keyFilter) mayContain(hash filterHash) bool {
	if f == nil {
		return true
	}
	mask, word := hash.makeMask(), f.getWord(hash).Load()
	runtime.KeepAlive(f.mapping) // The filter may be replaced meanwhile.
	return word&mask == mask
}

// prefetchWord prepares mayContain.
func (f *keyFilter) prefetchWord(hash filterHash) {
	if f != nil {
		prefetch.LoadLine(f.getWord(hash))
	}
}

// addHashes adds up to 64 hashes. Bit i of newMask is set if the filter lacked hashes[i].
func (f *keyFilter) addHashes(hashes []filterHash) (newMask uint64) {
	if f == nil {
		return 0
	}
	for _, hash := range hashes {
		prefetch.LoadLine(f.getWord(hash))
	}
	var newCount int64
	for index, hash := range hashes {
		if word, mask := f.getWord(hash), hash.makeMask(); word.Load()&mask != mask {
			word.Or(mask)
			newMask, newCount = newMask|1<<index, newCount+1
		}
	}
	f.keyCount.Add(newCount)
	return newMask
}

func (f *keyFilter) getAllocatedBytes() uint64 {
	if f == nil {
		return 0
	}
	return 8 * uint64(len(f.words))
}
