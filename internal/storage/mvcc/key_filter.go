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

// filterBlock is half of a cache line. Each key has two bits in each word of one block.
type filterBlock [wordsPerBlock]uint64

const wordsPerBlock = 4

// makeMask derives two bits of the word at index from the whole hash.
func (h filterHash) makeMask(index int) uint64 {
	mixed := uint64(h) * 0x9e3779b97f4a7c15 << (12 * index)
	return 1<<(mixed>>58) | 1<<(mixed>>52&63)
}

func (b *filterBlock) containsHash(h filterHash) bool {
	return h.makeMask(0)&^atomic.LoadUint64(&b[0])|h.makeMask(1)&^atomic.LoadUint64(&b[1])|
		h.makeMask(2)&^atomic.LoadUint64(&b[2])|h.makeMask(3)&^atomic.LoadUint64(&b[3]) == 0
}

// keyFilter is one Bloom filter of all prefixes in Pebble. All bits of a key are in one
// block, so it detects an absent key in one memory access, however many tables there
// are. Its false positives are 0.14% at 4 keys per word, 3.4% at 8 and 32% at 16.
//
// A nil filter may contain every key.
type keyFilter struct {
	blocks  []filterBlock
	mapping *hugepage.Mapping
	// keyCount omits the keys that were false positives.
	keyCount atomic.Int64
	// isShared is unset while one goroutine builds the filter, which then needs no locked instructions.
	isShared bool
}

func newKeyFilter(wordCount int) *keyFilter {
	f := &keyFilter{}
	f.blocks, f.mapping = hugepage.MakeSlice[filterBlock]((wordCount + wordsPerBlock - 1) / wordsPerBlock)
	return f
}

func (f *keyFilter) countWords() int { return wordsPerBlock * len(f.blocks) }

func (f *keyFilter) getKeysPerWord() float64 {
	return float64(f.keyCount.Load()) / float64(f.countWords())
}

func (f *keyFilter) getBlock(hash filterHash) *filterBlock {
	return &f.blocks[rowcodec.ScaleHash(uint64(hash), len(f.blocks))]
}

func (f *keyFilter) mayContain(hash filterHash) bool {
	if f == nil {
		return true
	}
	isContained := f.getBlock(hash).containsHash(hash)
	runtime.KeepAlive(f.mapping) // The filter may be replaced meanwhile.
	return isContained
}

// prefetchBlock prepares mayContain.
func (f *keyFilter) prefetchBlock(hash filterHash) {
	if f != nil {
		prefetch.LoadLine(f.getBlock(hash))
	}
}

// addHashes adds up to 64 hashes. Bit i of newMask is set if the filter lacked hashes[i].
func (f *keyFilter) addHashes(hashes []filterHash) (newMask uint64) {
	if f == nil {
		return 0
	}
	for _, hash := range hashes {
		prefetch.LoadLine(f.getBlock(hash))
	}
	var newCount int64
	for index, hash := range hashes {
		if block := f.getBlock(hash); !block.containsHash(hash) {
			for wordIndex := range block {
				if f.isShared {
					atomic.OrUint64(&block[wordIndex], hash.makeMask(wordIndex))
				} else {
					block[wordIndex] |= hash.makeMask(wordIndex)
				}
			}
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
	return 8 * uint64(f.countWords())
}
