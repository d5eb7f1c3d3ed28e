package mvcc

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/hugepage"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const (
	// A stage is full at keysPerWord, with 0.15% of false positives. The last one
	// is used up to maxKeysPerWord, with about 25%.
	keysPerWord    = 3
	maxKeysPerWord = 16
	minStageWords  = 1 << 10
	// A new stage is filterGrowthFactor times the last, and holds at least minFlushesPerStage.
	filterGrowthFactor = 4
	minFlushesPerStage = 8
)

// filterStage is a Bloom filter that keeps all bits of a key in one word.
type filterStage struct {
	words   []atomic.Uint64
	mapping *hugepage.Mapping
}

func newFilterStage(wordCount int) (stage filterStage) {
	stage.words, stage.mapping = hugepage.MakeSlice[atomic.Uint64](wordCount)
	return stage
}

func (s filterStage) getWord(hash uint64) *atomic.Uint64 {
	return &s.words[scaleHash(hash, len(s.words))]
}

// makeFilterMask derives 6 bits from the whole hash.
func makeFilterMask(hash uint64) uint64 {
	mixed := hash * 0x9e3779b97f4a7c15
	return 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63) | 1<<(mixed>>34&63) | 1<<(mixed>>28&63)
}

// keyFilter is one Bloom filter of all prefixes in Pebble. It answers for an
// absent key in a few memory accesses, however many tables there are. It grows
// by adding stages. A store with more keys than its memory limit allows drops
// it and relies on the filters of Pebble's tables.
type keyFilter struct {
	capacityWords int
	// readableStages is nil until the filter is complete, and once it is dropped.
	readableStages atomic.Pointer[[]filterStage]

	// mutex serializes writers and guards the fields below.
	mutex                 sync.Mutex
	stages                []filterStage
	lastStageKeys         int
	remainingWords        int
	isComplete, isDropped bool
}

func newKeyFilter(capacityBytes int64) *keyFilter {
	f := &keyFilter{capacityWords: int(capacityBytes / 8), isDropped: true}
	f.resetIfDropped()
	return f
}

func (f *keyFilter) mayContain(hash uint64) bool {
	stages := f.readableStages.Load()
	return stages == nil || containsHash(*stages, hash)
}

// prefetchWords prepares mayContain.
func (f *keyFilter) prefetchWords(hash uint64) {
	if stages := f.readableStages.Load(); stages != nil {
		for _, stage := range *stages {
			prefetch.LoadLine(stage.getWord(hash))
		}
	}
}

func containsHash(stages []filterStage, hash uint64) bool {
	mask := makeFilterMask(hash)
	for _, stage := range stages {
		word := stage.getWord(hash).Load()
		runtime.KeepAlive(stage.mapping) // The filter may be dropped meanwhile.
		if word&mask == mask {
			return true
		}
	}
	return false
}

// addHashes adds up to 64 hashes. Bit i of newMask is set if hashes[i] is certain
// to be new to Pebble. expectedKeyCount is the size of the flush or store that
// they belong to.
func (f *keyFilter) addHashes(hashes []uint64, expectedKeyCount int) (newMask uint64, isDropped bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDropped {
		return 0, true
	}
	for _, stage := range f.stages {
		for _, hash := range hashes {
			prefetch.LoadLine(stage.getWord(hash))
		}
	}
	last := f.stages[len(f.stages)-1]
	for index, hash := range hashes {
		if !containsHash(f.stages, hash) {
			last.getWord(hash).Or(makeFilterMask(hash))
			f.lastStageKeys++
			newMask |= 1 << index
		}
	}
	f.growOrDrop(expectedKeyCount)
	if !f.isComplete {
		newMask = 0
	}
	return newMask, f.isDropped
}

func (f *keyFilter) growOrDrop(expectedKeyCount int) {
	last := f.stages[len(f.stages)-1].words
	switch {
	case f.lastStageKeys >= keysPerWord*len(last) && f.remainingWords >= len(last):
		wordCount := max(filterGrowthFactor*len(last), minFlushesPerStage*expectedKeyCount/keysPerWord)
		if 2*wordCount > f.remainingWords {
			wordCount = f.remainingWords // No later stage could be larger.
		}
		f.stages, f.lastStageKeys = append(f.stages, newFilterStage(wordCount)), 0
		f.remainingWords -= wordCount
		f.publishStages()
	case f.lastStageKeys >= maxKeysPerWord*len(last):
		f.isDropped = true
		f.publishStages()
	}
}

func (f *keyFilter) publishStages() {
	switch {
	case f.isDropped:
		f.stages = nil
		f.readableStages.Store(nil)
	case f.isComplete:
		f.readableStages.Store(new(f.stages))
	}
}

// finishLoading makes the filter readable, or drops it.
func (f *keyFilter) finishLoading(isComplete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isComplete, f.isDropped = isComplete, f.isDropped || !isComplete
	f.publishStages()
}

// resetIfDropped empties a dropped filter, which is then incomplete.
func (f *keyFilter) resetIfDropped() (isReset bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isReset = f.isDropped; isReset {
		f.stages, f.lastStageKeys, f.remainingWords = []filterStage{newFilterStage(minStageWords)}, 0, f.capacityWords
		f.isComplete, f.isDropped = false, false
	}
	return isReset
}

func (f *keyFilter) getAllocatedBytes() (byteCount uint64) {
	if stages := f.readableStages.Load(); stages != nil {
		for _, stage := range *stages {
			byteCount += 8 * uint64(len(stage.words))
		}
	}
	return byteCount
}
